/** Hashing of keys, and the table that both aggregation and join look them up in. */
package dev.mayfly.operators.hash;
