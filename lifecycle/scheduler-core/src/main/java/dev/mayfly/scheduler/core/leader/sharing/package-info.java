/** Shares the slots between analysts and their jobs, and chooses the next task. */
package dev.mayfly.scheduler.core.leader.sharing;
