/**
 * The resumable-task interface: all that the executor lifecycle knows about a job. The dataflow API
 * and SQL compile to a {@link dev.mayfly.api.task.TaskGraph}, and a job may also build one itself.
 */
package dev.mayfly.api.task;
