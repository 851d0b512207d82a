/** One task with large state that outlives its workers. */
package dev.mayfly.benchmarks.longtask;
