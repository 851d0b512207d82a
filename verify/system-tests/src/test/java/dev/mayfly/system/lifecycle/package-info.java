/**
 * Leases, the fleet, failure budgets and clean-up: what keeps faults cheap and failures bounded.
 */
package dev.mayfly.system.lifecycle;
