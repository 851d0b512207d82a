/** What a fleet stands on: hosts, the store, and how their capacity is shared. It knows no job. */
package dev.mayfly.fleetmodel.ground;
