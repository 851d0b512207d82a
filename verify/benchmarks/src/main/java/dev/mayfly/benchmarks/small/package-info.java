/** What a user waits for when there is almost no work: one-task jobs, and each command. */
package dev.mayfly.benchmarks.small;
