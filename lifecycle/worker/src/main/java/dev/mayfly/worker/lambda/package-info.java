/**
 * The two ways in: the worker's own client of the Lambda Runtime API, and a handler for AWS's Java
 * runtime. Both give an invocation to a {@link dev.mayfly.worker.session.Worker}.
 */
package dev.mayfly.worker.lambda;
