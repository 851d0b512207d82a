/** Guesses rows, bytes and seconds. A wrong guess costs time, and never changes a result. */
package dev.mayfly.operators.planner.estimates;
