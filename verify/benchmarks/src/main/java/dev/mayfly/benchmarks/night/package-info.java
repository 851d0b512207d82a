/** A whole night of jobs from many analysts, with a burst, faults and a leader crash. */
package dev.mayfly.benchmarks.night;
