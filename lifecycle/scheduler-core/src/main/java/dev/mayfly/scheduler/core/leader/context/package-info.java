/** What every part of the leader shares: the applied state, the clocks, and its ways to act. */
package dev.mayfly.scheduler.core.leader.context;
