/** Ends overdue leases, and decides whose fault a failure is and what it costs. */
package dev.mayfly.scheduler.core.leader.failures;
