/**
 * The one thread that owns the core. Everything else posts to it, and it turns the core's effects
 * into log entries, frames and answers. It never waits for the network or for storage.
 */
package dev.mayfly.scheduler.server.loop;
