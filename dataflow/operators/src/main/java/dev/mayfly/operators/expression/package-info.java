/**
 * Evaluates expressions a batch at a time. {@link dev.mayfly.operators.expression.Functions} names
 * the scalar functions.
 */
package dev.mayfly.operators.expression;
