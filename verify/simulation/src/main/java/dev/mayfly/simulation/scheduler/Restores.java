package dev.mayfly.simulation.scheduler;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.proto.Right;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.proto.WriteSpec.Action;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.ReserveRequest;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.simulation.client.Statement;
import dev.mayfly.simulation.job.TableHead;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A new cluster meets a sequence of keyed writes, backups, restores and takeovers. The oracle knows
 * a disk and a log only by the writes that were confirmed on them, and by no number or id.
 */
public final class Restores {
  private static final Event.Caller ROOT = new Event.Caller("root", true);
  private static final NameSpec SCHEMA = Entries.schemaNamed("s");
  private static final int STEPS = 25;

  /** A confirmed write. A creation replaces any table of its name. */
  private record Write(String key, String job, Action action, String table, boolean wasGranted) {
    boolean revokes() {
      return action == Action.REVOKE && wasGranted;
    }
  }

  private record Backup(
      Rewind.Backup disks, List<Write> logged, List<Write> stored, Set<String> granted) {}

  private final Surroundings around;
  private final World world;
  private final List<Backup> backups = new ArrayList<>();
  private final List<Write> sent = new ArrayList<>();
  private Bucket bucket;
  private String cluster = Cluster.ID;
  private LoneLeader leader;
  private Duration skipped = Duration.ZERO;

  /** The writes that the mounted disk holds, in order. */
  private List<Write> stored = new ArrayList<>();

  /** Every write that may have left a trace in the log, even if it was given up since. */
  private Set<Write> logged = new HashSet<>();

  /** The tables on which the cluster last showed the one grant that writes give and take. */
  private Set<String> granted = Set.of();

  private Restores(Surroundings around) {
    this.around = around;
    world = around.world();
    bucket = new Bucket(world);
    leader = start(null);
  }

  public static void run(Surroundings around) {
    Restores restores = new Restores(around);
    for (int step = 0; step < STEPS; step++) {
      restores.step();
    }
    restores.leader.stop();
  }

  private void step() {
    int choice = world.between(0, 11);
    if (choice < 7 || stored.isEmpty()) {
      Write write = send();
      Invariant.JOBS_FINISH.require(confirms(write), () -> write + " does not commit");
      stored.add(write);
      logged.add(write);
      granted = grants();
    } else if (choice < 9 || backups.isEmpty()) {
      backups.add(
          new Backup(
              new Rewind.Backup(leader.core.snapshot(), bucket.copy()),
              List.copyOf(logged),
              List.copyOf(stored),
              granted));
    } else if (choice < 11) {
      restore(world.pick(backups));
    } else {
      takeOver();
    }
  }

  private LoneLeader start(byte @Nullable [] log) {
    LoneLeader next = new LoneLeader(around, cluster, bucket);
    next.skip(skipped);
    if (log != null) {
      next.core.restore(log);
    }
    next.lead();
    return next;
  }

  private Write send() {
    Entries catalog = leader.core.state().catalog().served();
    NameSpec name = SCHEMA.toBuilder().setName(world.pick(List.of("a", "a", "b"))).build();
    CatalogRecord table = catalog.byName(name);
    Action action =
        table == null
            ? Action.CREATE
            : world.pick(
                List.of(Action.CREATE, Action.DROP, Action.GRANT, Action.GRANT, Action.REVOKE));
    WriteSpec.Builder write =
        WriteSpec.newBuilder()
            .setAction(action)
            .setName(name)
            .setId(table == null ? "" : table.getId());
    if (action == Action.CREATE) {
      write.setHead(Statement.emptyHead());
    } else {
      write.setUser("bo").addPrivileges(Right.SELECT);
    }
    String key = "write-" + sent.size();
    TransactionSpec.Builder transaction =
        TransactionSpec.newBuilder().setKey(key).setStatementHash(key);
    if (catalog.byName(SCHEMA) == null) {
      transaction.addWrites(WriteSpec.newBuilder().setName(SCHEMA).setKind(WriteSpec.Kind.SCHEMA));
    }
    sent.add(
        new Write(
            key,
            submit(transaction.addWrites(write)),
            action,
            name.getName(),
            granted.contains(name.getName())));
    return sent.getLast();
  }

  private String submit(TransactionSpec.Builder transaction) {
    ReserveRequest body =
        ReserveRequest.of(transaction.getKey(), "hash", leader.now().toEpochMilli(), "").build();
    Effect reserved =
        leader.answerTo(
            request ->
                new Event.Reserve(request, ROOT, body, PublishedVersion.getDefaultInstance()));
    Invariant.JOBS_FINISH.require(reserved instanceof Effect.Answer, reserved::toString);
    String job = ((Effect.Answer) reserved).status().id();
    bucket.put(Layout.jobFolder(job) + Statement.emptyHead().getName(), TableHead.EMPTY.encode());
    JobSpec spec =
        JobSpec.newBuilder()
            .setName(transaction.getKey())
            .setTransaction(transaction)
            .addStages(StageSpec.newBuilder().setName("define"))
            .build();
    var _ = leader.answerTo(request -> new Event.Submit(request, ROOT, job, spec));
    return job;
  }

  private boolean confirms(Write write) {
    for (int ticks = 0; ticks < 40 && !hasSucceeded(write); ticks++) {
      leader.tick();
    }
    return hasSucceeded(write);
  }

  private boolean hasSucceeded(Write write) {
    Job job = leader.core.state().job(write.job());
    return job != null && job.state() == JobState.SUCCEEDED;
  }

  /** The disk goes back, or the log, or both. A log that does not may be lost. */
  private void restore(Backup backup) {
    leader.stop();
    List<Write> inLog = stored;
    Set<String> grantedInLog = granted;
    boolean diskGoesBack = world.chance(0.8);
    if (diskGoesBack) {
      bucket = backup.disks().bucket().copy();
      stored = new ArrayList<>(backup.stored());
      granted = backup.granted();
    }
    List<Write> knownToDisk = diskGoesBack ? backup.logged() : List.copyOf(logged);
    if (world.chance(0.2)) {
      logged = new HashSet<>();
      inLog = List.of();
      leader = start(null);
    } else if (!diskGoesBack || world.chance(0.4)) {
      logged = new HashSet<>(backup.logged());
      inLog = backup.stored();
      grantedInLog = backup.granted();
      leader = start(backup.disks().state());
    } else {
      leader = start(leader.core.snapshot());
    }
    List<Write> shown = sent.stream().filter(this::hasSucceeded).toList();
    List<Write> before = inLog;
    world.note(() -> "a disk with " + stored + " meets a log with " + before);
    List<String> givenUp = accept();
    for (Write write : shown) {
      Invariant.LOSS_IS_NOTICED.require(
          stored.contains(write) != givenUp.stream().anyMatch(line -> line.contains(write.job())),
          () -> "of " + write + ", the operator is told " + givenUp);
    }
    world.reachIf(
        !stored.containsAll(inLog) && !inLog.containsAll(stored), Branch.TWO_HISTORIES_MET);
    checkGrants(inLog, grantedInLog, givenUp);
    logged.addAll(knownToDisk);
    checkWrites();
  }

  /** The disk is whole, so only a log that is ahead of it gives a reason to object. */
  private List<String> accept() {
    Effect answer = leader.answerTo(request -> new Event.Vouch(request, Kind.ACCEPT_LOSS));
    if (answer instanceof Effect.Refuse && !stored.containsAll(logged)) {
      answer = leader.answerTo(request -> new Event.Vouch(request, Kind.GIVE_UP_COMMITS));
    }
    Invariant.LOSS_IS_NOTICED.require(answer instanceof Effect.Vouched, answer::toString);
    return ((Effect.Vouched) answer).givenUp();
  }

  private void checkGrants(List<Write> inLog, Set<String> grantedInLog, List<String> givenUp) {
    Set<String> now = grants();
    Invariant.RIGHTS_HOLD.require(granted.containsAll(now), () -> "a grant has appeared: " + now);
    for (String table : granted) {
      boolean revoked =
          wasDroppedRevoked(table, inLog)
              || (!grantedInLog.contains(table)
                  && inLog.stream()
                      .filter(write -> write.table().equals(table) && !stored.contains(write))
                      .anyMatch(write -> write.revokes() && !isUndoneUntilADrop(write, inLog)));
      boolean mayGo =
          !stored.containsAll(logged)
              && givenUp.contains("the grant of SELECT on s." + table + " to bo");
      Invariant.RIGHTS_HOLD.require(
          now.contains(table) ? !revoked : mayGo && !isUntouched(table, inLog, grantedInLog),
          () -> "after a restore, the grant on " + table + " is wrong: " + givenUp);
    }
    granted = now;
  }

  /** Whether the table got its grant again after a revocation, and had it when it was dropped. */
  private static boolean isUndoneUntilADrop(Write revocation, List<Write> inLog) {
    List<Action> later =
        inLog.stream()
            .dropWhile(write -> !write.equals(revocation))
            .filter(
                write ->
                    write.table().equals(revocation.table()) && write.action() != Action.CREATE)
            .map(Write::action)
            .toList();
    int drop = later.indexOf(Action.DROP);
    return drop > 0 && later.get(drop - 1) == Action.GRANT;
  }

  /** Whether the log has gone on from the disk, and still has the grant. */
  private boolean isUntouched(String table, List<Write> inLog, Set<String> grantedInLog) {
    return inLog.containsAll(stored)
        && grantedInLog.contains(table)
        && !wasDroppedRevoked(table, inLog)
        && !wasRevokedInAnotherHistory(table, inLog);
  }

  /**
   * Whether the log has dropped the disk's table, and has met a revocation on its name that was
   * given up. That still counts even if it took nothing, and the log's grant is on a later table.
   */
  private boolean wasRevokedInAnotherHistory(String table, List<Write> inLog) {
    Predicate<Write> isLater = write -> write.table().equals(table) && !stored.contains(write);
    return inLog.stream().filter(isLater).anyMatch(write -> write.action() == Action.DROP)
        && logged.stream()
            .filter(isLater)
            .anyMatch(write -> write.action() == Action.REVOKE && !inLog.contains(write));
  }

  /**
   * Whether the log has gone on from the disk, and dropped the table when it lacked the grant. A
   * grant on a later table of that name does not undo this.
   */
  private boolean wasDroppedRevoked(String table, List<Write> inLog) {
    return inLog.containsAll(stored)
        && inLog.stream()
            .filter(write -> write.table().equals(table) && !stored.contains(write))
            .filter(write -> write.action() == Action.DROP)
            .limit(1)
            .anyMatch(drop -> !drop.wasGranted());
  }

  /**
   * The old cluster's write races the takeover. If it is not confirmed, either outcome is right.
   */
  private void takeOver() {
    cluster = "taker" + sent.size();
    LoneLeader taker = start(null);
    world.after(world.between(0, 600), () -> taker.ask(Kind.ACCEPT_LOSS));
    Write racing = send();
    boolean confirmed = confirms(racing);
    world.runUntil(world.nowMs() + 600);
    LoneLeader old = leader;
    leader = taker;
    var _ = accept();
    Invariant.LOSS_IS_NOTICED.require(
        !old.isVouchedFor(Kind.LOOK), () -> "the old cluster goes on");
    old.stop();
    world.reach(confirmed ? Branch.COMMIT_BEAT_A_TAKEOVER : Branch.TAKEOVER_STOPPED_A_COMMIT);
    if (confirmed || isSpent(racing)) {
      stored.add(racing);
    }
    granted = grants();
    checkWrites();
  }

  private Set<String> grants() {
    return leader
        .core
        .state()
        .catalog()
        .served()
        .in("s")
        .filter(table -> table.getGrantsCount() > 0)
        .map(table -> table.getName().getName())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private boolean isSpent(Write write) {
    var key = new CommitKey(write.key(), write.key());
    Effect reply = leader.answerTo(request -> new Event.AskKey(request, ROOT, key));
    Invariant.A_KEY_COMMITS_ONCE.require(reply instanceof Effect.KeyAnswer, reply::toString);
    return ((Effect.KeyAnswer) reply).status().repeat() != null;
  }

  private void checkWrites() {
    logged.addAll(stored);
    for (Write write : sent) {
      boolean counts = stored.contains(write);
      Invariant.A_KEY_COMMITS_ONCE.require(
          isSpent(write) == counts, () -> "after a restore, the key is wrong: " + write);
      Invariant.ALL_OR_NOTHING.require(
          leader.core.state().job(write.job()) == null || hasSucceeded(write) == counts,
          () -> "after a restore, the job's state is wrong: " + write);
    }
    if (world.chance(0.3)) {
      Instant before = leader.now();
      leader.letSweep();
      skipped = skipped.plusDays(Duration.between(before, leader.now()).toDays());
    }
    Map<String, String> makers = new TreeMap<>();
    for (Write write : stored) {
      if (write.action() == Action.CREATE) {
        makers.put(write.table(), write.job());
      } else if (write.action() == Action.DROP) {
        makers.remove(write.table());
      }
    }
    Map<String, String> found =
        leader
            .core
            .state()
            .catalog()
            .served()
            .in("s")
            .collect(
                Collectors.toMap(
                    table -> table.getName().getName(),
                    table ->
                        bucket.get(table.getHead().getKey()).isPresent()
                            ? table.getHeadFrom().getJob()
                            : "lost"));
    Invariant.DURABLE_JOBS.require(
        found.equals(makers), () -> "after a restore, the tables are " + found + ", not " + makers);
  }
}
