package dev.mayfly.replication;

/** The requests that members make of each other. The ordinal is on the wire: add at the end. */
enum PeerCall {
  REPORT,
  VOTE,
  APPEND,
  SNAPSHOT,
  MOVE,
  HISTORY,
  GROWTH,
  SHORTAGE,
  STANDING,
  TAKE_OVER
}
