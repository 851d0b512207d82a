/**
 * All that a scheduler knows of the releases that had no level, 0.1.0 to 0.4.0. The first leader of
 * a later release translates their log once, and logs the state that results. The core sees only
 * that.
 */
package dev.mayfly.scheduler.server.upgrade;
