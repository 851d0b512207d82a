/** The end of a wide scan without the scan: every worker writes its partial result at once. */
package dev.mayfly.benchmarks.finish;
