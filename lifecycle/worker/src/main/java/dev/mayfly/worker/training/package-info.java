/**
 * The run that trains the JDK's AOT cache: a real worker does a small job against a Runtime API, a
 * scheduler and a bucket inside its own process, on loopback. The worker's tests use them too.
 */
package dev.mayfly.worker.training;
