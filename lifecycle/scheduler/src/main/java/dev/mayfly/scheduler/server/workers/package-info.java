/**
 * The port that workers dial: framing, tickets, heartbeat replies and the limits on a connection.
 */
package dev.mayfly.scheduler.server.workers;
