package dev.mayfly.simulation.outside;

import dev.mayfly.proto.AttachmentSpec;
import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.RejectJob;
import dev.mayfly.proto.SettleRequest;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.Unsettled;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Fault;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** One run of loads into another catalog's table, under faults and restores, and then a calm. */
public final class OutsideRun {
  private static final long PATIENCE_MS = 20 * 60_000;
  private static final Pattern ADOPTION = Pattern.compile("--adopt ([^/]+)/(\\S*)");

  private record Backup(byte[] log, Bucket bucket, int sealed) {}

  private final World world;
  private final OtherCatalog other;
  private final Leadership leader;
  private final List<Gateway> gateways = new ArrayList<>();
  private final List<Load> loads = new ArrayList<>();
  private final Map<String, JobStatus> told = new LinkedHashMap<>();
  private final Set<String> refusalsSeen = new HashSet<>();

  /** Every request that a gateway has been given, in order. */
  private final SequencedMap<String, Request> handedOut = new LinkedHashMap<>();

  /** The jobs whose requests neither the log nor the bucket may know any more. */
  private final Set<String> beyondKnowing = new HashSet<>();

  /**
   * The jobs that had ended with no success when the log went back, if the bucket had no marker
   * that could show that. They go on, unless a late one shows it after all.
   */
  private final Set<String> mayRunAgain = new HashSet<>();

  private int restores;

  public OutsideRun(World world, Settings settings) {
    this.world = world;
    other = new OtherCatalog(world);
    leader = new Leadership(world, settings, other, this::watch);
    leader.employ(new Crew(world, leader, other)::perform);
  }

  public void run() {
    attach();
    for (int count = world.between(1, 3); count > 0; count--) {
      gateways.add(new Gateway(world, leader, other));
    }
    for (int number = world.between(3, 12); number > 0; number--) {
      var load = new Load(world, leader, "day" + number, told);
      loads.add(load);
      world.after(world.between(0, (int) world.calmAtMs() / 2), load::poll);
    }
    other.meddle(world.pick(List.of(300, 2000, 2000, 10_000, 100_000)));
    strike(backUp(), world.pick(List.of(0, 1, 1, 2)));
    operate();
    world.runUntil(world.calmAtMs());
    await(
        () ->
            loads.stream().allMatch(Load::isDone)
                && leader.core().state().activeJobs().isEmpty()
                && leader.core().unsettled().isEmpty());
    // By then the latest request has arrived.
    world.runUntil(world.nowMs() + 60_000);
    told.values().forEach(this::requireTrue);
  }

  private void attach() {
    WriteSpec.Builder write =
        WriteSpec.newBuilder()
            .setName(Load.CATALOG)
            .setKind(WriteSpec.Kind.CATALOG)
            .setAttachment(AttachmentSpec.newBuilder().addPrefixes(Load.PREFIX));
    JobSpec spec =
        JobSpec.newBuilder()
            .setTransaction(TransactionSpec.newBuilder().addWrites(write))
            .addStages(StageSpec.newBuilder().setName("attach"))
            .build();
    await(
        () -> {
          if (leader.isCurrent()) {
            Load.start(leader, "attach", spec, _ -> {});
          }
          return leader.core().state().catalog().served().byName(Load.CATALOG) != null
              && leader.core().state().catalog().unfiled().isEmpty();
        });
  }

  private void await(BooleanSupplier done) {
    long deadlineMs = world.nowMs() + PATIENCE_MS;
    while (!done.getAsBoolean()) {
      Invariant.JOBS_FINISH.require(
          world.nowMs() < deadlineMs,
          () ->
              leader.core().loss()
                  + " "
                  + leader.core().unsettled()
                  + " "
                  + leader.core().jobs().stream()
                      .filter(job -> !job.state().ended())
                      .map(job -> job.id() + " waits for " + job.waitingFor())
                      .toList());
      world.runUntil(world.nowMs() + 1000);
    }
  }

  private void watch(Errand errand) {
    Errand.Send send = errand.send();
    if (send == null || handedOut.containsKey(errand.id())) {
      return;
    }
    Request request = Gateway.requestOf(send);
    handedOut.put(errand.id(), request);
    other.mayBeSent(request);
    Bucket bucket = leader.bucket();
    Invariant.DURABLE_JOBS.require(
        restores > 0
            || bucket.list(Layout.ROOT).stream()
                .anyMatch(
                    key ->
                        bucket
                            .get(key)
                            .orElseThrow()
                            .toString(StandardCharsets.ISO_8859_1)
                            .contains(request.encode().toStringUtf8())),
        () -> request + " was handed out before the bucket had it");
  }

  private Backup backUp() {
    return new Backup(leader.core().snapshot(), leader.bucket().copy(), handedOut.size());
  }

  private void strike(Backup backup, int mostRestores) {
    if (!world.isStormy()) {
      return;
    }
    if (world.strikes(Fault.CRASHED_SCHEDULER) || world.strikes(Fault.ISOLATED_SCHEDULER)) {
      leader.failOver();
    } else if (world.strikes(Fault.KILLED_WORKER)) {
      world.pick(gateways).restart(world.between(100, 8000));
    } else if (world.strikes(Fault.FROZEN_WORKER)) {
      world.pick(gateways).pause(world.between(100, 30_000));
    } else if (world.strikes(Fault.LOST_OBJECT)) {
      loseAFile();
    } else if (restores < mostRestores
        && leader.isCurrent()
        && world.chance(leader.core().unsettled().isEmpty() ? 0.005 : 0.05)) {
      restore(backup);
    }
    Backup next = leader.isCurrent() && world.chance(0.1) ? backUp() : backup;
    world.after(world.between(1, 600), () -> strike(next, mostRestores));
  }

  /** The table's owner removes an orphan. */
  private void loseAFile() {
    List<String> files = other.files.list(Load.PREFIX);
    if (!files.isEmpty()) {
      other.files.lose(world.pick(files));
    }
  }

  private void restore(Backup backup) {
    int kind = world.between(0, 2);
    world.note(() -> "a restore of " + List.of("the log", "the bucket", "both").get(kind));
    if (kind == 2 || restores > 0) {
      handedOut.values().stream()
          .skip(backup.sealed())
          .forEach(request -> beyondKnowing.add(request.job()));
      // A job that has failed since may run again in the new history.
      told.values().removeIf(job -> job.state() != JobState.SUCCEEDED);
    }
    restores++;
    List<MarkerKey> markers =
        leader.bucket().list(MarkerKey.PREFIX).stream()
            .map(key -> MarkerKey.parseEither(key).orElseThrow())
            .toList();
    leader.restart(
        kind == 1 ? leader.core().snapshot() : backup.log(),
        kind == 0 ? leader.bucket() : backup.bucket().copy());
    if (kind == 0 && markers.stream().noneMatch(leader.core().state().markers()::isUnknown)) {
      told.values().stream()
          .filter(job -> job.state() != JobState.SUCCEEDED)
          .forEach(job -> mayRunAgain.add(job.id()));
    }
  }

  /** The administrator accepts losses, and decides truthfully what the cluster can't. */
  private void operate() {
    if (leader.core().loss().isPresent()) {
      mayRunAgain.clear();
      leader.ask(
          number -> new Event.Vouch(number, Event.Vouch.Kind.GIVE_UP_COMMITS),
          reply ->
              world.reachIf(
                  reply instanceof Effect.Vouched && !leader.core().unsettled().isEmpty(),
                  Branch.REQUEST_OUTLIVED_A_LOSS));
    } else if (leader.isCurrent()) {
      leader.core().unsettled().stream()
          .filter(request -> request.waitsFor().contains("must decide"))
          .forEach(this::decide);
      leader.core().jobs().forEach(this::adoptFor);
    }
    world.after(world.between(1000, 8000), this::operate);
  }

  private void decide(Unsettled hidden) {
    world.reach(Branch.HIDDEN_OUTCOME_DECIDED);
    SettleRequest.Builder step = SettleRequest.newBuilder().setName(hidden.name());
    propose(
        other.applied().stream().anyMatch(request -> request.mark().equals(hidden.name()))
            ? step.setApplied(true)
            : step.setFailure(RejectJob.newBuilder().setMessage("decided")));
  }

  private void adoptFor(JobStatus job) {
    Matcher advice = ADOPTION.matcher(job.failure() == null ? "" : job.failure().message());
    if (advice.find()
        && refusalsSeen.add(job.id())
        && advice.group(2).equals(other.load().property())) {
      Invariant.NO_FALSE_ALARM.require(
          restores > 0,
          () -> "job " + job.id() + " met an unknown commit, though nothing was lost");
      world.reach(Branch.LOST_COMMIT_ADOPTED);
      other.noteAdoption();
      propose(SettleRequest.newBuilder().setName(advice.group(2)).setAdopts(true));
    }
  }

  private void propose(SettleRequest.Builder step) {
    leader.propose(
        LogRecord.newBuilder()
            .setAtMs(leader.now().toEpochMilli())
            .setCatalog(CatalogStep.newBuilder().setSettle(step.setUuid(OtherCatalog.UUID)))
            .build());
  }

  /** A job has succeeded exactly if the table has taken its request, or the one that it repeats. */
  private void requireTrue(JobStatus job) {
    CommitStatus commit = job.commit();
    boolean succeeded = job.state() == JobState.SUCCEEDED;
    String committer = succeeded ? Objects.requireNonNull(commit).job() : job.id();
    boolean applied = other.applied().stream().anyMatch(request -> request.job().equals(committer));
    world.reachIf(succeeded && !job.id().equals(committer), Branch.OUTSIDE_COMMIT_REPEATED);
    Invariant.ALL_OR_NOTHING.require(
        applied == succeeded
            || (applied && (beyondKnowing.contains(job.id()) || mayRunAgain.contains(job.id()))),
        () ->
            "job %s is %s, but the table has %s: %s"
                .formatted(
                    job.id(),
                    job.state(),
                    applied ? "its rows" : "none of its rows",
                    job.failure()));
  }
}
