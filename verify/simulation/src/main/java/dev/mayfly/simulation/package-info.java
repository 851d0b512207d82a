/**
 * Runs the production scheduler core, vote floor and worker lease logic in a world that one seed
 * decides. A run uses one thread and no real clock, socket or file, so a seed always replays.
 */
package dev.mayfly.simulation;
