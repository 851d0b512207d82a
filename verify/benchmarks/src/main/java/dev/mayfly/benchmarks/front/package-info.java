/**
 * An S3 endpoint on each machine that serves the pool's tables itself, so that input of any size
 * costs no disk and no network, and passes every other request to the real store.
 */
package dev.mayfly.benchmarks.front;
