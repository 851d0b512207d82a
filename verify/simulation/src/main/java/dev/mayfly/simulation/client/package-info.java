/** Analysts who submit, cancel and poll over a bad network, and readers of their output. */
package dev.mayfly.simulation.client;
