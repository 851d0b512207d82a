/**
 * Runs a job inside a unit test, with the worker's own task runner and no cluster. Start from
 * {@link dev.mayfly.testkit.JobTester}.
 */
package dev.mayfly.testkit;
