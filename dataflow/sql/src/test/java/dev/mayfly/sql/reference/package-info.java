/** DuckDB as the reference, and tables that it and Mayfly both read. */
package dev.mayfly.sql.reference;
