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
   * A heartbeat may go unanswered for this many periods, or a third of a lease. After one, the
   * worker asks the other members who leads. It keeps its connection meanwhile, since a leader that
   * is only busy would be buried by the handshakes of its whole fleet.
   */
  private static final int SILENT_PERIODS = 3;

  private static final double LEAST_SILENT_PERIODS = 1.5;

  private final Dialer dialer;
  private final RandomGenerator random;
  private final Consumer<Action> actions;
  private int connection = DOWN;
  private Duration downSince = Duration.ZERO;
  private Duration lastSignAt = Duration.ZERO;
  private Duration leaseTerm = Duration.ZERO;
  private Duration period = Duration.ofSeconds(1);
  private Duration heartbeatAt = DurationMath.NEVER;

  /** When the oldest heartbeat was sent after which nothing has come. */
  private Duration silentSince = DurationMath.NEVER;

  private boolean askingAround;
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
    return isLeaders(candidate) || dialer.isDialling(candidate);
  }

  boolean isLeaders(int candidate) {
    return isUp() && candidate == connection;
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
    if (isUp() && leader != connection) {
      actions.accept(new Action.Close(connection));
      stopWaiting(now);
    }
    dialer.found(leader);
    askingAround = false;
    silentSince = DurationMath.NEVER;
    connection = leader;
    leaseTerm = Duration.ofMillis(welcome.getLeaseMs());
    period = Duration.ofMillis(Math.max(1, welcome.getHeartbeatMs()));
    heartbeatAt = now.plus(DurationMath.scale(period, random.nextDouble()));
  }

  /** All or a part of a message has come. */
  void heard(int from, boolean whole) {
    if (isLeaders(from)) {
      silentSince = DurationMath.NEVER;
      receiving = !whole;
      if (askingAround) {
        askingAround = false;
        dialer.found(connection);
      }
    }
  }

  void stopWaiting(Duration now) {
    if (!askedAt.equals(DurationMath.NEVER)) {
      roundTrip = now.minus(askedAt);
      askedAt = DurationMath.NEVER;
    }
  }

  void redirected(int from, String leader, Duration now) {
    closed(from, leader.isEmpty() ? "knows of no leader" : "says that " + leader + " leads", now);
    if (isUp() && (leader.isEmpty() || dialer.isLeader(leader))) {
      dialer.pauseUntil(now.plus(DurationMath.part(now.minus(silentSince), 2)));
      return;
    }
    if (isUp()) {
      closed(connection, "no longer leads", now);
      dialer.tryOthersFirst(now);
    }
    dialer.prefer(leader, now);
  }

  void closed(int which, String problem, Duration now) {
    if (owns(which)) {
      lastSignAt = now;
    }
    if (!isLeaders(which)) {
      dialer.failed(which, problem, now);
    } else {
      actions.accept(new Action.Close(connection));
      connection = DOWN;
      downSince = now;
      stopWaiting(now);
      silentSince = DurationMath.NEVER;
      askingAround = false;
      receiving = false;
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
    silentSince = DurationMath.min(silentSince, now);
    askedAt = DurationMath.min(askedAt, now);
    heartbeat.setRoundTripMicros(roundTrip.toNanos() / 1000).setReceiving(receiving);
    roundTrip = Duration.ZERO;
    send(FromWorker.newBuilder().setHeartbeat(heartbeat.setSequence(++sequence)).build());
  }

  void tick(Duration now) {
    if (DurationMath.reached(now, hangUpAt())) {
      closed(connection, "stopped answering heartbeats", now);
      dialer.tryOthersFirst(now);
    }
    if (!askingAround && DurationMath.reached(now, silentSince.plus(period))) {
      askingAround = true;
      dialer.askAround(now);
    }
    if (!isUp() || askingAround) {
      dialer.tick(now);
    }
  }

  private Duration hangUpAt() {
    return silentSince.plus(
        DurationMath.max(
            DurationMath.scale(period, LEAST_SILENT_PERIODS),
            DurationMath.min(
                DurationMath.scale(period, SILENT_PERIODS), DurationMath.part(leaseTerm, 3))));
  }

  Duration nextTick() {
    if (!isUp()) {
      return dialer.nextTick();
    }
    Duration search = askingAround ? dialer.nextTick() : silentSince.plus(period);
    return DurationMath.min(heartbeatAt, DurationMath.min(search, hangUpAt()));
  }
}
