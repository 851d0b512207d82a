/**
 * Notices that the log or the bucket has lost history, and brings them back into line once an
 * operator accepts the loss.
 */
package dev.mayfly.scheduler.core.leader.history;
