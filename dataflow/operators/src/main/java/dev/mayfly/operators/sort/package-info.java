/** An external merge sort that can be checkpointed at any point. */
package dev.mayfly.operators.sort;
