/** The bodies that say where a job's time went, and what the leader did about it. */
package dev.mayfly.scheduler.api.times;
