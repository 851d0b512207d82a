/**
 * Outages and refused runs, which each member notes in its own folder for the web page. They are in
 * neither the log nor the bucket, and nothing is decided by them.
 */
package dev.mayfly.scheduler.server.incidents;
