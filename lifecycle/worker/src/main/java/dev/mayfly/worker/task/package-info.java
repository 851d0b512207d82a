/**
 * Runs job code. An {@link dev.mayfly.worker.task.Attempt} turns a grant into steps and durable
 * checkpoints, and a {@link dev.mayfly.worker.task.Sandbox} holds what stays warm between attempts.
 * It talks only to storage, and decides nothing about time, so the test kit runs the same code.
 */
package dev.mayfly.worker.task;
