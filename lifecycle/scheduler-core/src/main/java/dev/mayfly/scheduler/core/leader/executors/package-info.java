/** A proxy for each worker, and what the leader knows of the attempt that it runs. */
package dev.mayfly.scheduler.core.leader.executors;
