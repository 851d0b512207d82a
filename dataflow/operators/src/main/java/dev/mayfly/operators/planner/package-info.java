/**
 * Rewrites a logical plan, cuts it into stages and sizes their tasks. {@link
 * dev.mayfly.operators.planner.Planner} runs the first round on the client, and workers run the
 * later ones.
 */
package dev.mayfly.operators.planner;
