/**
 * The task thread: it steps attempts, takes the checkpoints that it is asked for, and collects what
 * job code prints. It lives as long as the process, so an attempt costs no new thread.
 */
package dev.mayfly.worker.runner;
