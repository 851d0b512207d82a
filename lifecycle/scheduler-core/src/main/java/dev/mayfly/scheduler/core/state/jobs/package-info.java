/** A job with its stages, tasks, leases and merges, and the work that a failed job keeps. */
package dev.mayfly.scheduler.core.state.jobs;
