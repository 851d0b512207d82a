/** The versions of outputs, what each was made from, and the puts that are under way. */
package dev.mayfly.scheduler.core.state.outputs;
