/** What belongs to no job: users, spending, drained hosts and the markers in the bucket. */
package dev.mayfly.scheduler.core.state.cluster;
