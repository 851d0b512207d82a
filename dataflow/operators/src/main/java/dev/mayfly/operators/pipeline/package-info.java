/**
 * The task that runs every planned stage: a source, a chain of operators and a sink. Each step
 * pulls one batch through, and each part saves whatever it holds between steps.
 */
package dev.mayfly.operators.pipeline;
