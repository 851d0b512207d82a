/**
 * The catalog of tables as the log holds it, and what a transaction does to it. It knows no job.
 */
package dev.mayfly.scheduler.core.state.catalog;
