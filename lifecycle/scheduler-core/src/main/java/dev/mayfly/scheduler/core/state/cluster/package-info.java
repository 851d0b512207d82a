/** What belongs to no job: users, drained hosts and the markers in the bucket. */
package dev.mayfly.scheduler.core.state.cluster;
