/** The scalar functions that {@link dev.mayfly.operators.expression.Functions} names. */
package dev.mayfly.operators.function;
