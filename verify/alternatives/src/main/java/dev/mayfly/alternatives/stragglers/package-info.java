/** Compares ways to deal with slow and silent workers, on the product's core in simulated time. */
package dev.mayfly.alternatives.stragglers;
