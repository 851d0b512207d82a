/** The passes that turn a logical plan into a cheaper one, before it is cut into stages. */
package dev.mayfly.operators.planner.rewrites;
