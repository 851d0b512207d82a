/** Runs the engine's tasks in this process, for answers that need no worker. */
package dev.mayfly.statements.local;
