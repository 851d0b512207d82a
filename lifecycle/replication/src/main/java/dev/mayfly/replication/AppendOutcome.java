package dev.mayfly.replication;

/** How an append ended. */
public enum AppendOutcome {
  /** A majority has synced the entry, and this member's listener has been given it. */
  DONE,
  /** This member does not lead in that term. The entry will never be applied. */
  NOT_LEADER,
  /** Leadership ended on the way. The entry may or may not be applied. */
  UNKNOWN
}
