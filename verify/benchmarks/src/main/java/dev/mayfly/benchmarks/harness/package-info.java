/** What every benchmark shares: a cluster to run on, timed runs, and the report. */
package dev.mayfly.benchmarks.harness;
