/** The worker program. docs/worker.md describes it, and each package below has one part. */
package dev.mayfly.worker;
