/**
 * The worker program. docs/internals/worker.md describes it, and each package below has one part.
 */
package dev.mayfly.worker;
