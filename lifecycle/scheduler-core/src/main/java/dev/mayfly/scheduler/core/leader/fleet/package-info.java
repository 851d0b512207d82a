/** Invokes as many workers as are needed, as fast as the platform allows. */
package dev.mayfly.scheduler.core.leader.fleet;
