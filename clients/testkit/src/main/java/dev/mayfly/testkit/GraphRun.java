package dev.mayfly.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.submit.StageCode;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.ListedSegment;
import dev.mayfly.proto.NextTask;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.protocol.JobFindings;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.worker.lease.Saved.Sequel;
import dev.mayfly.worker.task.Sandbox;
import dev.mayfly.worker.task.StageSpecs;
import dev.mayfly.worker.task.TaskAttempt;
import dev.mayfly.worker.task.WriteTurns;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** One run of a graph: the scheduler's part, played for one task at a time. */
final class GraphRun {
  private static final String WORKER = "test";
  private static final int MOST_SPLITS = 4;
  private static final int MOST_PARTS = 3;

  private enum Fault {
    CHECKPOINT,
    HAND_OFF,
    KILL,
    KILL_WHILE_SAVING
  }

  private final Sandbox sandbox;
  private final Optional<Random> random;
  private final String job = UUID.randomUUID().toString();
  private final String folder = Layout.jobFolder(job);

  private final List<StageSpec> stages = new ArrayList<>();

  /** The current stage's committed segments. */
  private final SegmentList.Builder segments = SegmentList.newBuilder();

  /** What the current task has written besides committed segments. */
  private final Set<String> unpublished = new HashSet<>();

  private final JobFindings findings = new JobFindings();

  /** The next planned task. As a hint it is wrong when a piece of a split comes first. */
  private @Nullable NextTask next;

  private List<TableCommit.Base> bases = List.of();
  private TableCommit.@Nullable Result staged;
  private long token;
  private int faultGap;
  private int checkpoints;
  private int kills;
  private int resumes;
  private int splits;
  private int merges;

  /** With a source of randomness, it injects faults. */
  GraphRun(Sandbox sandbox, Optional<Random> random) {
    this.sandbox = sandbox;
    this.random = random;
  }

  /** Runs a graph that ends in a commit stage, and keeps the objects that its tables need. */
  JobTester.Committed commit(TaskGraph graph, List<TableCommit.Base> current) throws IOException {
    bases = current;
    JobOutput output = run(graph);
    return new JobTester.Committed(
        Objects.requireNonNull(staged, "the job has no commit stage"), output);
  }

  JobOutput run(TaskGraph graph) throws IOException {
    try {
      List<Blob> outputs = new ArrayList<>();
      for (TaskGraph.Stage stage : graph.stages()) {
        stages.add(encode(stage));
      }
      // A planning task adds to the stages.
      while (outputs.size() < stages.size()) {
        StageSpec stage = stages.get(outputs.size());
        if (stage.hasMerges()) {
          merge(stage, outputs.size());
          outputs.set(outputs.size() - 1, inline(segments.build().toByteArray()));
        } else {
          runStage(stage, outputs);
        }
        outputs.add(inline(segments.build().toByteArray()));
      }
      findings.verdict().ifPresent(GraphRun::refuse);
      List<JobOutput.DataFile> files = new ArrayList<>();
      for (ListedSegment segment : segments.getSegmentsList()) {
        String key = segment.getObject().getKey();
        files.add(
            new JobOutput.DataFile(key, sandbox.store().get(key), segment.getObject().getRows()));
      }
      return new JobOutput(
          files,
          badRecords(),
          new JobOutput.Faults(checkpoints, kills, resumes, splits),
          stages.stream()
              .filter(stage -> !stage.hasMerges())
              .map(stage -> stage.getTasksCount() + " " + stage.getName())
              .toList(),
          merges);
    } finally {
      Set<String> dead = new HashSet<>(keysUnder(folder));
      if (staged instanceof TableCommit.NewHeads heads) {
        for (TableCommit.NewHead table : heads.tables()) {
          dead.remove(table.head().key());
          table.added().forEach(dead::remove);
          table.cached().forEach(dead::remove);
          table.releaseLists().forEach(dead::remove);
        }
      } else if (staged instanceof TableCommit.Offer offer) {
        offer.added().forEach(dead::remove);
      }
      sandbox.store().delete(List.copyOf(dead));
    }
  }

  private List<String> badRecords() throws IOException {
    List<String> lines = new ArrayList<>();
    for (ObjectRef list : findings.badRecords().lists()) {
      byte[] stored = sandbox.store().get(list.getKey());
      try (InputStream text = new GZIPInputStream(new ByteArrayInputStream(stored))) {
        new String(text.readAllBytes(), UTF_8).lines().forEach(lines::add);
      }
    }
    return lines;
  }

  private static StageSpec encode(TaskGraph.Stage stage) throws IOException {
    StageSpec.Builder spec =
        StageSpecs.withoutTasks(stage, inline(StageCode.serialize(stage, _ -> {})));
    for (TaskGraph.Task task : stage.tasks()) {
      spec.addTasks(
          TaskSpec.newBuilder()
              .setStart(task.start())
              .setEnd(task.end())
              .setPayload(inline(task.payload())));
    }
    return spec.build();
  }

  private void runStage(StageSpec stage, List<Blob> outputs) throws IOException {
    segments.clear();
    Grant.Builder grant = Grant.newBuilder().setCode(stage.getCode());
    grant.setLease(LeaseRef.newBuilder().setJob(job).setStage(outputs.size()));
    stage.getInputsList().forEach(input -> grant.addInputs(outputs.get(input)));
    bases.forEach(base -> grant.addBases(CommitRecords.encode(base)));
    for (int origin = 0; origin < stage.getTasksCount(); origin++) {
      TaskSpec task = stage.getTasks(origin);
      grant.setLease(grant.getLease().toBuilder().setTask(origin)).setOrigin(origin);
      grant.setStart(task.getStart()).setEnd(task.getEnd()).setPayload(task.getPayload());
      next = origin + 1 < stage.getTasksCount() ? hint(stage, origin + 1) : null;
      runWithSplits(grant.build(), stage.getMinSplit());
    }
  }

  /** With faults, merges some of the last stage's segments, and then perhaps that merge's too. */
  private void merge(StageSpec stage, int index) throws IOException {
    next = null;
    while (random.isPresent() && segments.getSegmentsCount() > 0 && random.get().nextInt(3) > 0) {
      List<ListedSegment> current = new ArrayList<>(segments.getSegmentsList());
      Collections.shuffle(current, random.get());
      int taken = 1 + random.get().nextInt(current.size());
      segments.clear().addAllSegments(current.subList(taken, current.size()));
      Grant.Builder grant = Grant.newBuilder().setCode(stage.getCode());
      grant.setLease(LeaseRef.newBuilder().setJob(job).setStage(index));
      grant.addInputs(
          inline(
              SegmentList.newBuilder()
                  .addAllSegments(current.subList(0, taken))
                  .build()
                  .toByteArray()));
      int parts = 1 + random.get().nextInt(Math.min(MOST_PARTS, stage.getMerges().getMostParts()));
      for (int part = 0; part < parts; part++) {
        grant.setStart(Limits.MERGE_POSITIONS * part / parts);
        runWithSplits(grant.setEnd(Limits.MERGE_POSITIONS * (part + 1) / parts).build(), 0);
      }
      merges++;
    }
  }

  private static NextTask hint(StageSpec stage, int origin) {
    TaskSpec task = stage.getTasks(origin);
    return NextTask.newBuilder()
        .setPayload(task.getPayload())
        .setOrigin(origin)
        .setStart(task.getStart())
        .setEnd(task.getEnd())
        .build();
  }

  /** Runs a planned task and its children in order of position, as segment lists have them. */
  private void runWithSplits(Grant planned, long minSplit) throws IOException {
    Deque<Grant> waiting = new ArrayDeque<>(List.of(planned));
    int splitsBefore = splits;
    faultGap = 2;
    while (!waiting.isEmpty()) {
      Grant.Builder task = waiting.pop().toBuilder();
      while (!attempt(task)) {
        long from = task.hasHead() ? task.getHead().getPosition() : task.getStart();
        long cuts = task.getEnd() - from - 2 * minSplit + 1;
        Random draw = random.orElseThrow();
        if (minSplit > 0 && cuts > 0 && splits - splitsBefore < MOST_SPLITS && draw.nextBoolean()) {
          long cut = from + minSplit + draw.nextLong(cuts);
          waiting.push(task.clone().clearHead().setStart(cut).build());
          task.setEnd(cut);
          splits++;
        }
      }
    }
  }

  /** Returns whether the task finished. Otherwise its head is where to resume. */
  private boolean attempt(Grant.Builder task) throws IOException {
    task.setLease(task.getLease().toBuilder().setToken(++token));
    resumes += task.hasHead() ? 1 : 0;
    int segmentsBefore = segments.getSegmentsCount();
    ClassLoader loader = Thread.currentThread().getContextClassLoader();
    boolean finished;
    try (TaskAttempt attempt = new TaskAttempt(sandbox, task.build(), WORKER, WriteTurns.AT_ONCE)) {
      try {
        attempt.restore();
        finished = work(attempt, task);
      } catch (Exception | LinkageError e) {
        throw new TaskFailedException(task.getLease(), attempt.explain(e), e);
      }
    } finally {
      Thread.currentThread().setContextClassLoader(loader);
    }
    sweep(task.getLease(), task.getHead(), segmentsBefore);
    if (finished) {
      // What a result keeps, such as the payloads of its plan, stays until the job ends.
      unpublished.clear();
    }
    return finished;
  }

  private boolean work(TaskAttempt attempt, Grant.Builder task) throws Exception {
    for (long steps = stepsUntilFault(); attempt.step(); ) {
      if (--steps > 0) {
        continue;
      }
      Fault fault = Fault.values()[random.orElseThrow().nextInt(Fault.values().length)];
      if (fault != Fault.KILL) {
        Checkpoint checkpoint = attempt.save(Sequel.CONTINUES).get().checkpoint();
        if (fault != Fault.KILL_WHILE_SAVING) {
          commit(task, checkpoint);
          checkpoints++;
        }
      }
      if (fault != Fault.CHECKPOINT) {
        kills += fault == Fault.HAND_OFF ? 0 : 1;
        return false;
      }
      steps = stepsUntilFault();
    }
    if (next != null) {
      attempt.openAhead(next);
    }
    commit(task, attempt.save(Sequel.FINISHES).get().checkpoint());
    return true;
  }

  /** The gaps grow, so that short tasks meet faults and long ones still end soon. */
  private long stepsUntilFault() {
    if (random.isEmpty()) {
      return Long.MAX_VALUE;
    }
    faultGap = Math.min(faultGap + 1 + faultGap / 4, 1 << 30);
    return 1L + random.get().nextInt(faultGap - 1);
  }

  private void commit(Grant.Builder task, Checkpoint checkpoint) {
    for (ObjectRef segment : checkpoint.getSegmentsList()) {
      segments.addSegments(
          ListedSegment.newBuilder().setObject(segment).setOrigin(task.getOrigin()));
    }
    stages.addAll(checkpoint.getPlanList());
    if (checkpoint.hasStaged()) {
      staged = CommitRecords.resultOf(checkpoint, bases);
    }
    findings
        .add(task.getLease().getStage(), task.getLease().getTask(), checkpoint.getFindings())
        .ifPresent(GraphRun::refuse);
    task.setHead(checkpoint.toBuilder().clearSegments().clearPlan().clearFindings());
  }

  private static void refuse(String problem) {
    throw new BadInputException(problem);
  }

  /** Deletes what the head does not name, so that a task that forgot to keep an object fails. */
  private void sweep(LeaseRef lease, Checkpoint head, int segmentsBefore) throws IOException {
    unpublished.addAll(keysUnder(folder + Layout.attemptFolder(token, WORKER)));
    for (int i = segmentsBefore; i < segments.getSegmentsCount(); i++) {
      unpublished.remove(segments.getSegments(i).getObject().getKey());
    }
    findings
        .listsOf(lease.getStage(), lease.getTask())
        .forEach(list -> unpublished.remove(list.getKey()));
    Set<String> dead = new HashSet<>(unpublished);
    dead.remove(folder + head.getState().getStored().getName());
    head.getKeptList().forEach(kept -> dead.remove(kept.getKey()));
    sandbox.store().delete(List.copyOf(dead));
    unpublished.removeAll(dead);
  }

  private List<String> keysUnder(String prefix) throws IOException {
    return sandbox.store().list(prefix).stream().map(ObjectInfo::key).toList();
  }

  private static Blob inline(byte[] bytes) {
    return Blob.newBuilder().setInline(ByteString.copyFrom(bytes)).build();
  }
}
