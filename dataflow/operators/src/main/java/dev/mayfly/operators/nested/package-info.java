/**
 * The code of the functions of arrays, maps and rows. Each has the meaning that it has in Trino.
 */
package dev.mayfly.operators.nested;
