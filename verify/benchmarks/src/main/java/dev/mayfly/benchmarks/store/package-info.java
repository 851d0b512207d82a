/** What a store can do for a fleet, measured from the workers' machines with no engine between. */
package dev.mayfly.benchmarks.store;
