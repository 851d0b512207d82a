/** Stages that are being built, the exchanges between them, and what finished ones measured. */
package dev.mayfly.operators.planner.stages;
