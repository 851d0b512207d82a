/** SQL jobs on real, unpaced bytes at any size, against the limit that their bytes set. */
package dev.mayfly.benchmarks.fullsize;
