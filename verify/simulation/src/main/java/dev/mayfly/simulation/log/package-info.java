/**
 * A small Raft: elections, replication and snapshots among three members. It stands in for Ratis,
 * but each vote and each leader must pass the production {@link dev.mayfly.replication.VoteFloor}.
 */
package dev.mayfly.simulation.log;
