package dev.mayfly.worker.lease;

import dev.mayfly.proto.FromWorker;
import dev.mayfly.proto.Heartbeat;
import dev.mayfly.proto.Welcome;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The tie to the leader: up, and watched with heartbeats, or down and being dialled. */
final class LeaderLink {
  private static final int DOWN = 0;

  /**
   * How long a heartbeat may go unanswered. A leader that stands still for so long is usually being
   * replaced, and at two periods the last workers found its successor after more than 3 s.
   */
  private static final double SILENT_PERIODS = 1.5;

  private final Dialer dialer;
  private final RandomGenerator random;
  private final Consumer<Action> actions;
  private int connection = DOWN;
  private Duration downSince = Duration.ZERO;
  private Duration lastSignAt = Duration.ZERO;
  private Duration leaseTerm = Duration.ZERO;
  private Duration period = Duration.ofSeconds(1);
  private Duration heartbeatAt = DurationMath.NEVER;
  private Duration silentAt = DurationMath.NEVER;
  private long sequence;
  private boolean receiving;

  /** When the oldest heartbeat that has no acknowledgement was sent. */
  private Duration askedAt = DurationMath.NEVER;

  /** The wait that the next heartbeat reports. */
  private Duration roundTrip = Duration.ZERO;

  LeaderLink(List<String> addresses, RandomGenerator random, Consumer<Action> actions) {
    this.dialer = new Dialer(addresses, random, actions);
    this.random = random;
    this.actions = actions;
  }

  boolean isUp() {
    return connection != DOWN;
  }

  /** Whether a connection is the leader's or still being tried. */
  boolean owns(int candidate) {
    return isUp() ? candidate == connection : dialer.isDialling(candidate);
  }

  /** When the link went down, or {@link DurationMath#NEVER} while it is up. */
  Duration downSince() {
    return isUp() ? DurationMath.NEVER : downSince;
  }

  /** While the link is down: since when nothing has come from any member, not even a refusal. */
  Duration isolatedSince() {
    return lastSignAt;
  }

  /** For how long the leader keeps a silent worker's lease. */
  Duration leaseTerm() {
    return leaseTerm;
  }

  String problems() {
    return dialer.problems();
  }

  void welcomed(int leader, Welcome welcome, Duration now) {
    dialer.found(leader);
    connection = leader;
    leaseTerm = Duration.ofMillis(welcome.getLeaseMs());
    period = Duration.ofMillis(Math.max(1, welcome.getHeartbeatMs()));
    heartbeatAt = now.plus(DurationMath.scale(period, random.nextDouble()));
  }

  void heard() {
    silentAt = DurationMath.NEVER;
    receiving = false;
  }

  void heardAPart() {
    heard();
    receiving = true;
  }

  void stopWaiting(Duration now) {
    if (!askedAt.equals(DurationMath.NEVER)) {
      roundTrip = now.minus(askedAt);
      askedAt = DurationMath.NEVER;
    }
  }

  void redirected(int from, String leader, Duration now) {
    closed(from, leader.isEmpty() ? "knows of no leader" : "says that " + leader + " leads", now);
    dialer.prefer(leader, now);
  }

  void closed(int which, String problem, Duration now) {
    if (owns(which)) {
      lastSignAt = now;
    }
    if (!isUp()) {
      dialer.failed(which, problem, now);
    } else if (which == connection) {
      actions.accept(new Action.Close(connection));
      connection = DOWN;
      downSince = now;
      stopWaiting(now);
      silentAt = DurationMath.NEVER;
      dialer.restart(problem, now);
    }
  }

  /** Does nothing while the link is down. */
  void send(FromWorker message) {
    if (isUp()) {
      actions.accept(new Action.Send(connection, message));
    }
  }

  boolean isHeartbeatDue(Duration now) {
    return isUp() && DurationMath.reached(now, heartbeatAt);
  }

  void heartbeat(Heartbeat.Builder heartbeat, Duration now) {
    heartbeatAt = now.plus(period);
    // Counted from a question, so that a pause of this process is not taken for the leader's.
    silentAt = DurationMath.min(silentAt, now.plus(DurationMath.scale(period, SILENT_PERIODS)));
    askedAt = DurationMath.min(askedAt, now);
    heartbeat.setRoundTripMicros(roundTrip.toNanos() / 1000).setReceiving(receiving);
    roundTrip = Duration.ZERO;
    send(FromWorker.newBuilder().setHeartbeat(heartbeat.setSequence(++sequence)).build());
  }

  void tick(Duration now) {
    if (DurationMath.reached(now, silentAt)) {
      closed(connection, "stopped answering heartbeats", now);
      dialer.tryOthersFirst(now);
    }
    if (!isUp()) {
      dialer.tick(now);
    }
  }

  Duration nextTick() {
    return isUp() ? DurationMath.min(heartbeatAt, silentAt) : dialer.nextTick();
  }
}
