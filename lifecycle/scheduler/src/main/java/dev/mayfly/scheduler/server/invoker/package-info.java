/** Starts workers through the Lambda Invoke API. */
package dev.mayfly.scheduler.server.invoker;
