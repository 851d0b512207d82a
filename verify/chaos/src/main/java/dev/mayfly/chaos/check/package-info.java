/**
 * Judges a history and the audit trails against each promise. It shares no code with the rules of
 * the scheduler.
 */
package dev.mayfly.chaos.check;
