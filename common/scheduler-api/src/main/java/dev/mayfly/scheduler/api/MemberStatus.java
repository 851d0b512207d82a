package dev.mayfly.scheduler.api;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one scheduler says of itself. Every member answers, without a token.
 *
 * @param leader whether it leads and is ready for requests
 * @param leaderUrl the API of the member that it takes for the leader
 * @param waitingFor why it takes no part in the log yet, if it does not
 * @param machineMs the time on its machine, in Unix milliseconds
 * @param members how many members it runs with; earlier releases do not say
 * @param growthWaitsFor the members that are not ready, if it lists five and runs as one of three
 * @param slowness which of its disk, its cores and its link is slow, if one is
 * @param handedOver when and why it gave the lead to a faster member, if it did so lately
 */
public record MemberStatus(
    String name,
    boolean leader,
    @Nullable String leaderUrl,
    long term,
    long appliedIndex,
    @Nullable String waitingFor,
    @Nullable Long machineMs,
    @Nullable Integer members,
    @Nullable String growthWaitsFor,
    @Nullable String slowness,
    @Nullable String handedOver) {
  /** Whether it was started with five members, whether or not it has grown. */
  public boolean listsFive() {
    return growthWaitsFor != null || Objects.equals(members, 5);
  }

  /** Whether it is one of five, and has caught up. */
  public boolean takesPartAmongFive() {
    return waitingFor == null && Objects.equals(members, 5);
  }

  /** What an operator who grows the cluster must do or wait for. */
  public String whyNotAmongFive() {
    if (!listsFive()) {
      return "restart it with all five as --member, once the others of its three have caught up";
    }
    return growthWaitsFor != null ? "waiting for " + growthWaitsFor : String.valueOf(waitingFor);
  }
}
