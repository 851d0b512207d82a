/** The product's scheduler core, with a log and a bucket that only take time. */
package dev.mayfly.fleetmodel.leader;
