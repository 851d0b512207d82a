/** Follows a statement through its tries and sends. It only reads the state. */
package dev.mayfly.scheduler.core.state.statements;
