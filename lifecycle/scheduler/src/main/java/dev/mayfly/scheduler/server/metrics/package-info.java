/** The Prometheus metrics of docs/reference/metrics.md. */
package dev.mayfly.scheduler.server.metrics;
