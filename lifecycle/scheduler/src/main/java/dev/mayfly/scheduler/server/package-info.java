/**
 * The scheduler as a process: its command line, and the wiring of the packages below around the
 * I/O-free core.
 */
package dev.mayfly.scheduler.server;
