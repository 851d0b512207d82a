/** Compiles a SQL file, on the client, to the same plan that a Java job makes. */
package dev.mayfly.sql;
