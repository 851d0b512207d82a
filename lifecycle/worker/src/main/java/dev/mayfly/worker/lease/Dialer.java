package dev.mayfly.worker.lease;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the leader. Dials overlap, so a member that hangs delays the others only by a moment,
 * but a member never has two at once: its answers to them could cancel each other.
 */
final class Dialer {
  private static final Duration HEAD_START = Duration.ofMillis(250);

  /** For the very first dial. Its member led a moment ago, and may be taking in a whole fleet. */
  private static final Duration FIRST_HEAD_START = Duration.ofSeconds(1);

  private static final Duration ANSWER_LIMIT = Duration.ofSeconds(3);

  /** For a member that another has just named as the leader. */
  private static final Duration BUSY_LEADER_LIMIT = Duration.ofSeconds(8);

  private static final Duration FIRST_BACKOFF = Duration.ofMillis(100);
  private static final Duration LONGEST_BACKOFF = Duration.ofMillis(700);
  private static final int MOST_MEMBERS = 16;
  private static final int NONE = 0;

  private static final class Member {
    final String address;
    int connection = NONE;

    /** While it is being dialled, when to give up. Otherwise, when it may be dialled again. */
    Duration due = Duration.ZERO;

    Duration dialledAt = Duration.ZERO;
    Duration backoff = FIRST_BACKOFF;
    String problem = "no answer";

    Member(String address) {
      this.address = address;
    }
  }

  /** In the order in which to try them. */
  private final List<Member> members = new ArrayList<>();

  private final RandomGenerator random;
  private final Consumer<Action> actions;
  private Duration nextDialAt = Duration.ZERO;
  private int lastConnection;

  /** The member that last welcomed this worker. */
  private @Nullable Member leader;

  Dialer(List<String> addresses, RandomGenerator random, Consumer<Action> actions) {
    this.random = random;
    this.actions = actions;
    for (String address : addresses) {
      member(address);
    }
  }

  void tick(Duration now) {
    for (Member member : members) {
      if (member.connection != NONE && DurationMath.reached(now, member.due)) {
        fail(
            member,
            "no answer in " + DurationMath.describe(member.due.minus(member.dialledAt)),
            now);
      }
    }
    for (Member member : members) {
      if (member.connection == NONE
          && DurationMath.reached(now, DurationMath.max(member.due, nextDialAt))) {
        member.connection = ++lastConnection;
        member.dialledAt = now;
        member.due = now.plus(ANSWER_LIMIT);
        nextDialAt = now.plus(lastConnection == 1 ? FIRST_HEAD_START : HEAD_START);
        members.remove(member);
        members.addLast(member);
        actions.accept(new Action.Dial(member.connection, member.address));
        return;
      }
    }
  }

  Duration nextTick() {
    Duration next = DurationMath.NEVER;
    for (Member member : members) {
      boolean dialling = member.connection != NONE;
      next =
          DurationMath.min(next, dialling ? member.due : DurationMath.max(member.due, nextDialAt));
    }
    return next;
  }

  boolean isDialling(int connection) {
    return dialled(connection).isPresent();
  }

  void failed(int connection, String problem, Duration now) {
    dialled(connection).ifPresent(member -> fail(member, problem, now));
  }

  /**
   * Tries a member next. If it is being dialled already, it may only be busy, so the others are
   * asked less and less often, and that dial keeps its place in the leader's queue.
   */
  void prefer(String named, Duration now) {
    if (named.isEmpty()) {
      return;
    }
    Member member = member(named);
    putFirst(member);
    if (member.connection != NONE) {
      nextDialAt = now.plus(DurationMath.max(HEAD_START, now.minus(member.dialledAt)));
      member.due = member.dialledAt.plus(BUSY_LEADER_LIMIT);
    }
  }

  /** Starts a search among the others, while the connection to the leader stays open. */
  void askAround(Duration now) {
    Objects.requireNonNull(leader).due = DurationMath.NEVER;
    nextDialAt = now;
  }

  boolean isLeader(String address) {
    return leader != null && leader.address.equals(address);
  }

  void pauseUntil(Duration until) {
    nextDialAt = until;
  }

  /** Ends the search: keeps this connection, and drops the others. */
  void found(int connection) {
    leader = dialled(connection).orElse(leader);
    putFirst(Objects.requireNonNull(leader));
    for (Member member : members) {
      if (member.connection != NONE && member.connection != connection) {
        actions.accept(new Action.Close(member.connection));
      }
      member.connection = NONE;
      member.due = Duration.ZERO;
      member.backoff = FIRST_BACKOFF;
    }
  }

  /** Starts a new search with the last leader. The pause spreads workers that were cut together. */
  void restart(String problem, Duration now) {
    Member last = Objects.requireNonNull(leader);
    last.problem = problem;
    last.due = Duration.ZERO;
    putFirst(last);
    nextDialAt = now.plus(DurationMath.scale(HEAD_START, random.nextDouble()));
  }

  /**
   * A paused leader still accepts a dial. If it is well, the others send the worker back. Workers
   * notice a silence at different times, so they need no pause to spread them.
   */
  void tryOthersFirst(Duration now) {
    nextDialAt = now;
    members.addLast(members.removeFirst());
  }

  /** Says what went wrong with each address. */
  String problems() {
    StringJoiner text = new StringJoiner("; ");
    for (Member member : members) {
      text.add(member.address + ": " + member.problem);
    }
    return text.toString();
  }

  private void fail(Member member, String problem, Duration now) {
    actions.accept(new Action.Close(member.connection));
    member.connection = NONE;
    member.problem = problem;
    member.due = now.plus(DurationMath.scale(member.backoff, 0.5 + 0.5 * random.nextDouble()));
    member.backoff = DurationMath.min(DurationMath.scale(member.backoff, 2), LONGEST_BACKOFF);
    nextDialAt = now;
  }

  private void putFirst(Member member) {
    members.remove(member);
    members.addFirst(member);
  }

  private Optional<Member> dialled(int connection) {
    for (Member member : members) {
      if (member.connection == connection) {
        return Optional.of(member);
      }
    }
    return Optional.empty();
  }

  private Member member(String address) {
    for (Member member : members) {
      if (member.address.equals(address)) {
        return member;
      }
    }
    if (members.size() >= MOST_MEMBERS) {
      return members.getFirst();
    }
    members.add(new Member(address));
    return members.getLast();
  }
}
