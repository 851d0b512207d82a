package dev.mayfly.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one member believes right now; it may be stale.
 *
 * @param leader the leader's name, if one is known
 * @param gatedBecause what a restarted member is waiting for before it votes freely, or why a
 *     member must not lead, if either applies
 * @param members those that it runs with, which are three until it has grown
 * @param growthWaitsFor the members that are not ready, if its settings list five and it runs as
 *     one of three
 * @param slowness what makes it slow, if it is
 * @param handedOver when and why it gave the lead to a faster member, if it did so lately
 */
public record LogStatus(
    Role role,
    @Nullable String leader,
    long term,
    long appliedIndex,
    @Nullable String gatedBecause,
    List<Member> members,
    @Nullable String growthWaitsFor,
    @Nullable String slowness,
    @Nullable String handedOver) {

  /** A member's part in the cluster. */
  public enum Role {
    /** Waiting to hear from the other members after a start. */
    GATED,
    FOLLOWER,
    CANDIDATE,
    LEADER,
    STOPPED
  }
}
