/**
 * Decides what a key's request means: a new job, an earlier one, or a refusal. It only reads the
 * state. The decision goes into the reservation's record, so no replay ever runs this code.
 */
package dev.mayfly.scheduler.core.leader.retries;
