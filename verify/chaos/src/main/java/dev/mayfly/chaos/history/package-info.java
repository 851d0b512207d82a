/**
 * What clients sent and got, and the faults, as a file. It is all that the load passes to the
 * checker.
 */
package dev.mayfly.chaos.history;
