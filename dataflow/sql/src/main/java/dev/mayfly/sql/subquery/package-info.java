/** Turns subqueries into joins. */
package dev.mayfly.sql.subquery;
