/** The scheduler's work in object storage: checking output, publishing and clean-up. */
package dev.mayfly.scheduler.server.chores;
