/** The function platform, and workers that each run a production lease keeper. */
package dev.mayfly.simulation.worker;
