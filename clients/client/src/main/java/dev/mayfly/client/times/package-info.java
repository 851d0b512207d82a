/** The text that shows where a job's time went, for the command and the benchmarks. */
package dev.mayfly.client.times;
