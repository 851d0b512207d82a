/** Plans groupings, sorts, windows, limits and unions. */
package dev.mayfly.operators.planner.steps;
