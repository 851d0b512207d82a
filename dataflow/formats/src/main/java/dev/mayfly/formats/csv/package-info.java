/** CSV and TSV, read from bytes straight into columns and split only at true record boundaries. */
package dev.mayfly.formats.csv;
