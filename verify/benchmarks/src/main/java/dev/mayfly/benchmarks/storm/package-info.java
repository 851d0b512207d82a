/** The connect-back storm: thousands of real workers start at once, and each needs a payload. */
package dev.mayfly.benchmarks.storm;
