/**
 * A replicated log of opaque entries on Apache Ratis, as one member or three. It knows nothing of
 * what the entries mean. Start at {@link dev.mayfly.replication.ReplicatedLog}; no Ratis type
 * appears in this package's public signatures.
 */
package dev.mayfly.replication;
