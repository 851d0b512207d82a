/** The platform, its faults, and workers whose tasks only use up cores, links and the store. */
package dev.mayfly.fleetmodel.worker;
