/** The scheduler's own limits: connections, durable commits, memory and restarts. */
package dev.mayfly.benchmarks.scheduler;
