/**
 * The versions of outputs, what each was made from, the keys that they have spent, and the puts
 * that are under way.
 */
package dev.mayfly.scheduler.core.state.outputs;
