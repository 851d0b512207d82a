/**
 * The simulated jobs. Every stage covers the same positions. At each, a first stage makes one row,
 * and a later stage takes the rows that were routed there. Routes are drawn anew by each attempt,
 * so mixing two runs of a task loses some rows and repeats others.
 */
package dev.mayfly.simulation.job;
