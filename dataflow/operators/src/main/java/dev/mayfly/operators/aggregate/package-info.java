/**
 * Grouping: exact accumulators, partial aggregation before an exchange, and the spilling final one.
 */
package dev.mayfly.operators.aggregate;
