/** Statements about tables, on a running cluster. */
package dev.mayfly.system.statements;
