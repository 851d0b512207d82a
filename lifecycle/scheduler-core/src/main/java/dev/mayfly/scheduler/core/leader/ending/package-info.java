/**
 * Brings a job's end forward. A {@link dev.mayfly.scheduler.core.leader.ending.Forecast} says when
 * its stages will end, estimators say what each possible action would gain and cost, and {@link
 * dev.mayfly.scheduler.core.leader.ending.Decision} takes those that are worth their price. It only
 * proposes records and asks workers to save, so a poor choice costs time and never an answer. The
 * reasons and figures are in journal/one-decision-for-the-end.md.
 */
package dev.mayfly.scheduler.core.leader.ending;
