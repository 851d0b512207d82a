/** Time, chance, processes and connections: what every simulated part stands on. */
package dev.mayfly.simulation.world;
