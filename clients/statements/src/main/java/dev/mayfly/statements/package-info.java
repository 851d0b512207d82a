/** The one runner of SQL statements. Start at {@link dev.mayfly.statements.Statements}. */
package dev.mayfly.statements;
