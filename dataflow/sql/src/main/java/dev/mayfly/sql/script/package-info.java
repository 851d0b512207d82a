/** Reads a SQL file: its table declarations, and where its query begins. */
package dev.mayfly.sql.script;
