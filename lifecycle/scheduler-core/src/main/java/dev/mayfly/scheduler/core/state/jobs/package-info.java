/**
 * A job with its stages, tasks, leases and merges, what it is billed, and the work that it keeps if
 * it fails.
 */
package dev.mayfly.scheduler.core.state.jobs;
