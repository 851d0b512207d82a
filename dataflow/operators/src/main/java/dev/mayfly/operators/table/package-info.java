/** The ends of a job: reading users' files or constant rows, and writing the output's files. */
package dev.mayfly.operators.table;
