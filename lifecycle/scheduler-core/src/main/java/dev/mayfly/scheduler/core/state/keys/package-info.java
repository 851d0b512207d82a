/** Submit keys: their jobs, and the tries that must not be admitted again. */
package dev.mayfly.scheduler.core.state.keys;
