/**
 * The command line of the Lambda stand-in. Nothing in this module knows Mayfly's protocol: a worker
 * is a process that speaks the Lambda Runtime API and prints a line when it starts and ends a task.
 */
package dev.mayfly.platform;
