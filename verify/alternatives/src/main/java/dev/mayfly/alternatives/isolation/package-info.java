/** Keeping one job's code from the next: a process that exits, or a child of one that stays. */
package dev.mayfly.alternatives.isolation;
