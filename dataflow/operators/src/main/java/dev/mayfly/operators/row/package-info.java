/** Operators that look at one row at a time: filters, projections and users' functions. */
package dev.mayfly.operators.row;
