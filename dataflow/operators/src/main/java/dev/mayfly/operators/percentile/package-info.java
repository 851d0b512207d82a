/**
 * Exact percentiles. Each task sorts a group's values into runs, and one task then finds a rank
 * among all of a group's runs without merging them. journal/percentiles-from-runs.md has the other
 * ways.
 */
package dev.mayfly.operators.percentile;
