/** Lists and samples a plan's tables on the client, and divides their files into tasks. */
package dev.mayfly.operators.planner.inputs;
