/** Runs on the client: rewrites a logical plan, cuts it into stages and sizes their tasks. */
package dev.mayfly.operators.planner;
