/**
 * What only the leader does: it keeps a proxy for each worker, places tasks, ends overdue leases,
 * sizes the fleet, publishes and cleans up. All of it is soft state, rebuilt from the applied state
 * on each takeover. It can only propose, so a mistake here costs time and never a wrong answer.
 */
package dev.mayfly.scheduler.core.leader;
