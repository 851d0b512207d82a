/** Turns a statement into a job and its transaction. Nothing here changes anything. */
package dev.mayfly.statements.plan;
