/**
 * What only the leader does: it keeps a proxy for each worker, places tasks, ends overdue leases,
 * sizes the fleet, publishes and cleans up. All of it is soft state, rebuilt from the applied state
 * on each takeover. It changes the state only by proposing records. No record checks what it puts
 * in a grant, publishes or deletes, so those parts must follow the applied state exactly.
 */
package dev.mayfly.scheduler.core.leader;
