/**
 * The scheduler's logic as a single-threaded state machine: {@link
 * dev.mayfly.scheduler.core.Event}s and the time go in, {@link dev.mayfly.scheduler.core.Effect}s
 * come out. Nothing here or below touches a socket, a file, a thread or a clock, so the simulator
 * runs the same code.
 */
package dev.mayfly.scheduler.core;
