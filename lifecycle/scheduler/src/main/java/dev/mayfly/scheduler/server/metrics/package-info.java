/** The Prometheus metrics of docs/metrics.md. */
package dev.mayfly.scheduler.server.metrics;
