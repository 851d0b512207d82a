/** Opens stages, and matches their tasks with free executors on hosts that work. */
package dev.mayfly.scheduler.core.leader.placement;
