/** Three production cores, each driven as the scheduler process drives it. */
package dev.mayfly.simulation.scheduler;
