/**
 * The worker's decisions: whom to dial, when to heartbeat, checkpoint, hand off and give up, and
 * what to send again. {@link dev.mayfly.worker.lease.LeaseKeeper} is the entry point. Nothing here
 * does I/O, starts a thread or reads a clock, so a simulator can run it from a seed.
 */
package dev.mayfly.worker.lease;
