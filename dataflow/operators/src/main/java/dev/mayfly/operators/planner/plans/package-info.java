/** Tools for reading and rewriting logical plans, which the rest of the planner shares. */
package dev.mayfly.operators.planner.plans;
