package dev.mayfly.simulation.scheduler;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.CancelJob;
import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.NameSpec;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.SubmitJob;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Event.Vouch.Kind;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.simulation.client.Statement;
import dev.mayfly.simulation.job.TableHead;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.storage.StoredCommits;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * In the midst of a new cluster's commits, its log goes back by a moment, or its disk does. Then
 * the log is lost. Each write makes a table under a key of the same name, and the rebuilt catalog
 * must have all that were reported.
 */
public final class Interruptions {
  private static final Event.Caller ROOT = new Event.Caller("root", true);
  private static final NameSpec SCHEMA = Entries.schemaNamed("s");

  /** A commit takes about 200 ms here, and its filing as long again. */
  private static final int COMMIT_MS = 500;

  private final Surroundings around;
  private final World world;
  private final Bucket bucket;
  private final List<String> sent = new ArrayList<>();
  private final Set<String> reported = new TreeSet<>();
  private LoneLeader leader;

  private Interruptions(Surroundings around) {
    this.around = around;
    world = around.world();
    bucket = new Bucket(world);
    leader = start(null);
    world.runUntil(world.nowMs() + COMMIT_MS);
    submit(
        "schema",
        TransactionSpec.newBuilder(),
        WriteSpec.newBuilder().setName(SCHEMA).setKind(WriteSpec.Kind.SCHEMA));
    world.runUntil(world.nowMs() + 3 * COMMIT_MS);
  }

  public static void run(Surroundings around) {
    for (int turn = 0; turn < 3; turn++) {
      new Interruptions(around).takeTheLogBack();
      new Interruptions(around).swapDisks();
      new Interruptions(around).goBackDuringTheCheck();
    }
  }

  private void takeTheLogBack() {
    sendSome();
    pass(COMMIT_MS / 2);
    byte[] backup = leader.core.snapshot();
    pass(COMMIT_MS / 4);
    Map<String, ByteString> late = crashWithWritesUnderWay();
    leader = start(backup);
    if (late.keySet().stream()
        .anyMatch(key -> !new StoredCommits(bucket).inMarker(key).isEmpty())) {
      world.reach(Branch.ROUND_OUTLIVED_ITS_LOG);
    }
    late.keySet().forEach(bucket::delete);
    if (world.chance(0.7)) {
      for (String name : sent) {
        apply(
            LogRecord.newBuilder()
                .setCancel(CancelJob.newBuilder().setJob(jobOf(name)).setAdmin(true)));
      }
    }
    send();
    pass(2 * COMMIT_MS);
    late.forEach(bucket::put);
    pass(COMMIT_MS / 4);
    rebuild();
  }

  /** Returns the markers that the leader had yet to confirm. */
  private Map<String, ByteString> crashWithWritesUnderWay() {
    long confirmed = leader.core.state().markers().floor();
    stop();
    Map<String, ByteString> late = new LinkedHashMap<>();
    for (String key : bucket.list(MarkerKey.PREFIX)) {
      long number = MarkerKey.parseEither(key).orElseThrow().sequence();
      if (number > confirmed) {
        late.put(key, bucket.get(key).orElseThrow());
      }
    }
    return late;
  }

  private void swapDisks() {
    Bucket other = new Bucket(world);
    int copiedMs = world.between(0, COMMIT_MS);
    int swappedMs = copiedMs + world.between(1, COMMIT_MS);
    world.after(copiedMs, () -> other.swapDisks(bucket.copy()));
    world.after(swappedMs, () -> bucket.swapDisks(other));
    if (world.chance(0.7)) {
      world.after(swappedMs + world.between(1, COMMIT_MS / 2), () -> bucket.swapDisks(other));
    }
    pass(COMMIT_MS);
    sendSome();
    for (int ticks = 0; ticks < 8; ticks++) {
      leader.tick();
    }
    if (leader.isVouchedFor(Kind.LOOK)) {
      world.reachIf(
          other.list(Layout.ROOT).stream()
              .anyMatch(key -> key.endsWith(".spare") && bucket.get(key).isEmpty()),
          Branch.ROUND_LEFT_ON_A_WRONG_DISK);
      rebuild();
    } else {
      stop();
    }
  }

  /** The backup has every marker, and lacks only the file. A key would give time for another. */
  private void goBackDuringTheCheck() {
    Bucket backup = bucket.copy();
    NameSpec name = nameOf("unkeyed");
    submit(
        name.getName(),
        TransactionSpec.newBuilder(),
        WriteSpec.newBuilder().setName(name).setHead(Statement.emptyHead()));
    world.after(world.between(0, COMMIT_MS / 10), () -> bucket.swapDisks(backup));
    world.runUntil(world.nowMs() + COMMIT_MS);
    CatalogRecord table = leader.core.state().catalog().served().byName(name);
    Invariant.LOSS_IS_NOTICED.require(
        table == null || bucket.get(table.getHead().getKey()).isPresent(),
        () -> "a commit was served on a disk that lacks its file");
    stop();
  }

  private void rebuild() {
    world.reachIf(!leader.core.state().catalog().unfiled().isEmpty(), Branch.REBUILT_FROM_A_ROUND);
    stop();
    leader = start(null);
    Invariant.LOSS_IS_NOTICED.require(
        leader.isVouchedFor(Kind.ACCEPT_LOSS), () -> "a whole disk is refused");
    for (String name : sent) {
      CatalogRecord table = leader.core.state().catalog().served().byName(nameOf(name));
      Invariant.DURABLE_JOBS.require(
          table == null
              ? !reported.contains(name)
              : bucket.get(table.getHead().getKey()).isPresent(),
          () -> "after an interruption, the table " + name + " is lost");
      Effect reply =
          leader.answerTo(request -> new Event.AskKey(request, ROOT, new CommitKey(name, name)));
      Invariant.A_KEY_COMMITS_ONCE.require(
          reply instanceof Effect.KeyAnswer answer
              && (answer.status().repeat() != null) == (table != null),
          () -> "after an interruption, the key " + name + " is answered with " + reply);
    }
    leader.stop();
  }

  /** Waits until the leader's last requests have reached storage. */
  private void stop() {
    for (String name : sent) {
      Job job = leader.core.state().job(jobOf(name));
      if (job != null && job.state() == JobState.SUCCEEDED) {
        reported.add(name);
      }
    }
    leader.stop();
    world.runUntil(world.nowMs() + 50);
  }

  private LoneLeader start(byte @Nullable [] log) {
    LoneLeader next = new LoneLeader(around, Cluster.ID, bucket);
    if (log != null) {
      next.core.restore(log);
    }
    next.lead();
    return next;
  }

  private void pass(int mostMs) {
    world.runUntil(world.nowMs() + world.between(0, mostMs));
  }

  private void sendSome() {
    for (int writes = world.between(1, 3); writes > 0; writes--) {
      send();
    }
  }

  private void send() {
    String name = "t" + sent.size();
    sent.add(name);
    submit(
        name,
        TransactionSpec.newBuilder().setKey(name).setStatementHash(name),
        WriteSpec.newBuilder().setName(nameOf(name)).setHead(Statement.emptyHead()));
  }

  /** It goes straight to the log, so that the caller decides what happens meanwhile. */
  private void submit(String name, TransactionSpec.Builder transaction, WriteSpec.Builder write) {
    String job = jobOf(name);
    int level = leader.core.state().level();
    bucket.put(Layout.jobFolder(job) + Statement.emptyHead().getName(), TableHead.EMPTY.encode());
    apply(
        LogRecord.newBuilder()
            .setReserve(
                ReserveJob.newBuilder()
                    .setJob(job)
                    .setKey(job)
                    .setAdmin(true)
                    .setPlanFormat(level)
                    .setFirstTriedAtMs(leader.now().toEpochMilli())
                    .setMaxJobs(Integer.MAX_VALUE)
                    .setMaxJobsPerAnalyst(Integer.MAX_VALUE)));
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setLevel(level)
            .setTransaction(transaction.addWrites(write))
            .addStages(StageSpec.newBuilder().setName("define"));
    apply(
        LogRecord.newBuilder()
            .setSubmit(
                SubmitJob.newBuilder()
                    .setJob(job)
                    .setSpec(spec)
                    .setMaxTasks(1)
                    .setMaxPlanBytes(Long.MAX_VALUE)));
  }

  private void apply(LogRecord.Builder record) {
    leader.apply(record.setAtMs(leader.now().toEpochMilli()).build());
  }

  private static String jobOf(String name) {
    return Layout.CATALOG_JOB + name;
  }

  private static NameSpec nameOf(String table) {
    return SCHEMA.toBuilder().setName(table).build();
  }
}
