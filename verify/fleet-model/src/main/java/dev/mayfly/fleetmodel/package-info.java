/**
 * Runs one large job in virtual time, on the product's leader, planner and lease keeper. The rest
 * is modelled, and so are all its figures. It uses only the core's events, effects and reports.
 */
package dev.mayfly.fleetmodel;
