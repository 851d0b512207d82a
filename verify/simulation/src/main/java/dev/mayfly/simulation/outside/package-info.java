/**
 * Commits to another catalog: the real leader among a catalog, its other writer, gateways and
 * restores.
 */
package dev.mayfly.simulation.outside;
