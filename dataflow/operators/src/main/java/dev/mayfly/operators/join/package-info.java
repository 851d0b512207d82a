/** The hash join, which serves broadcast and partitioned joins alike. */
package dev.mayfly.operators.join;
