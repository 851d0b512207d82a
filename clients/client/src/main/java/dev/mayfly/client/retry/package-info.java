/**
 * Identifies what a plan reads, so that the scheduler can tell whether a retry's input has changed.
 */
package dev.mayfly.client.retry;
