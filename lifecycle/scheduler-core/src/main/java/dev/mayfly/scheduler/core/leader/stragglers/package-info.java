/** Keeps slow and silent workers from setting the end of a stage. */
package dev.mayfly.scheduler.core.leader.stragglers;
