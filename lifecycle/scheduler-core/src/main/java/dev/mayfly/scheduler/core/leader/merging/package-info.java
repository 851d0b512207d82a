/**
 * Moves a stage's output through the store while the stage runs, so that little is left for its
 * end. It only chooses what to save and to merge, and when: the rules in {@code state} keep each
 * row counted once. The reasons and figures are in journal/early-merges.md.
 */
package dev.mayfly.scheduler.core.leader.merging;
