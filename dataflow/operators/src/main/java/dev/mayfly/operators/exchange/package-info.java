/** Moves rows between stages: each segment is one object, with an index of its partitions. */
package dev.mayfly.operators.exchange;
