/**
 * Tables of any size from a small pool. A table's folder name says all about it, so every machine
 * serves the same bytes without being told.
 */
package dev.mayfly.benchmarks.pool;
