/** The main job with paced reads, which measures the lifecycle rather than the operators. */
package dev.mayfly.benchmarks.nightly;
