/** Ways to hold arrays, maps and rows in a batch. */
package dev.mayfly.alternatives.nested;
