package dev.mayfly.simulation.job;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.MergeSpec;
import dev.mayfly.proto.ResumeSpec;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.Layout;
import dev.mayfly.simulation.storage.Outputs;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A random job, and who wants it where. Its submit key is also its name. */
public record Plan(
    String key, String analyst, String output, boolean replace, JobSpec spec, ByteString jar) {
  private static final List<String> ANALYSTS = List.of("ana", "bo", "root");
  private static final JobSpec REMOVAL =
      JobSpec.newBuilder().addStages(StageSpec.getDefaultInstance()).build();

  /** The object that a source task has as its payload once its input has been mended. */
  public static final ByteString MENDED_INPUT = ByteString.copyFromUtf8("mended");

  public static final Blob MENDED = Blobs.stored(Layout.uploadName("mended"), MENDED_INPUT);

  /** Draws the job that is submitted under this number. */
  public static Plan draw(World world, int number) {
    String key = "submit-" + number;
    String analyst = world.pick(ANALYSTS);
    ByteString jar = ByteString.copyFromUtf8("the JAR of " + key);
    JobSpec.Builder spec = JobSpec.newBuilder().setName(key);
    // The others are like SQL jobs, which have no code of their own.
    if (world.chance(0.5)) {
      spec.setJar(Blobs.stored(Layout.uploadName("jar"), jar));
    }
    // A few jobs last long enough to be swept while they run.
    int positions = world.chance(0.03) ? 400 : world.between(8, 70);
    int stages = positions > 100 ? 2 : world.between(1, 4);
    List<Integer> ordinary = new ArrayList<>();
    for (int i = 0; i < stages; i++) {
      StageSpec stage = drawStage(world, ordinary, positions);
      if (i > 0 && LaterStages.plans(spec.getStages(ordinary.getLast())) && world.chance(0.5)) {
        // As in SQL, it does not read the stage that planned it.
        stage =
            stage.toBuilder()
                .clearInputs()
                .addAllInputs(ordinary.subList(Math.max(0, i - 2), i - 1))
                .build();
      }
      ordinary.add(spec.getStagesCount());
      spec.addStages(stage);
      if (i + 1 < stages && !LaterStages.plans(stage) && world.chance(0.5)) {
        spec.addStages(drawMerging(world));
      }
    }
    if (world.chance(0.12)) {
      return new Plan(key, analyst, GatewayKeys.RESULTS + key, false, spec.clearJar().build(), jar);
    }
    drawLimits(world, spec, 30_000);
    if (world.chance(0.15)) {
      String output = world.pick(List.of("by-" + analyst, "shared", "bill/day"));
      return new Plan(key, analyst, output, true, REMOVAL, jar);
    }
    String output =
        world.pick(
            world.chance(0.3)
                ? List.of("bill/day", "bill/" + key, "bill/deep/" + key)
                : List.of(
                    key, Outputs.SHARED + "/" + key, "by-" + analyst, "shared", "shared/nested"));
    return new Plan(key, analyst, output, world.chance(0.8), spec.build(), jar);
  }

  /**
   * A job that writes rows in one stage and commits them in a second, only changes definitions, or
   * is a query.
   */
  public static Plan ofTransaction(
      World world, String key, String analyst, TransactionSpec transaction) {
    JobSpec.Builder spec = JobSpec.newBuilder().setName(key).setTransaction(transaction);
    if (transaction.getWritesCount() == 0) {
      spec.addStages(drawStage(world, List.of(), world.between(10, 70)));
      return new Plan(key, analyst, key, false, spec.build(), ByteString.EMPTY);
    } else if (transaction.getWrites(0).getStaged()) {
      StageCode code =
          new StageCode(
              StageCode.Holding.SEGMENTS, 2, world.pick(List.of(20, 400, 1500)), false, -1, false);
      // The payload is the version of the first table that the statement has read, if it has.
      // It is negative for an expiry.
      String read =
          transaction.getReadsCount() == 0
              ? ""
              : ""
                  + transaction.getReads(0).getVersion()
                      * (expires(transaction.getWrites(0)) ? -1 : 1);
      spec.addStages(drawStage(world, List.of(), world.between(3, 10)))
          .addStages(
              StageSpec.newBuilder()
                  .setName("commit")
                  .setCommits(true)
                  .setCode(code.encode())
                  .addInputs(0)
                  .addTasks(
                      TaskSpec.newBuilder()
                          .setEnd(code.positions())
                          .setPayload(Blob.newBuilder().setInline(ByteString.copyFromUtf8(read)))));
      drawLimits(world, spec, 6000);
    } else {
      spec.addStages(StageSpec.getDefaultInstance());
    }
    return new Plan(key, analyst, "", false, spec.build(), ByteString.EMPTY);
  }

  private static void drawLimits(World world, JobSpec.Builder spec, int longestMs) {
    spec.setResume(
        ResumeSpec.newBuilder().setKeepMs(world.between(5000, 90_000)).setRepeatable(true));
    if (world.chance(0.2)) {
      spec.setDeadlineMs(world.between(1000, longestMs));
    }
  }

  /** The same job as a client plans it after a failure, perhaps on mended input. */
  public Plan again(World world, String newKey) {
    JobSpec.Builder next = spec.toBuilder().setSource(spec.getSource() + "+").clearDeadlineMs();
    drawLimits(world, next, 10_000);
    boolean mends = world.chance(hasBadInput() ? 0.9 : 0.4);
    for (int index = 0; mends && index < spec.getStagesCount(); index++) {
      StageSpec.Builder stage = spec.getStages(index).toBuilder();
      stage.setCode(StageCode.decode(stage.getCode()).mended().encode());
      if (stage.getInputsCount() == 0 && stage.getTasksCount() > 1 && world.chance(0.6)) {
        int task = world.between(1, stage.getTasksCount() - 1);
        stage.setTasks(task, stage.getTasks(task).toBuilder().setPayload(MENDED));
      }
      next.setStages(index, stage);
    }
    if (world.chance(0.5)) {
      // This changes nothing but the payload of each stage that plans.
      int last = spec.getStagesCount() - 1;
      next.setStages(last, next.getStages(last).toBuilder().setName(next.getSource()));
    }
    return new Plan(newKey, analyst, output, replace, next.build(), jar);
  }

  /** A task that plans stores its own copy of such a payload. */
  public static boolean isMended(Blob payload) {
    return payload.getStored().getSha256().equals(MENDED.getStored().getSha256());
  }

  /** What a source task reads at a position. */
  public static int sourceValue(Blob payload, int position) {
    return isMended(payload) ? position + 1000 : position;
  }

  /** Whether a write replaces all of a table's files, and releases them. */
  public static boolean expires(WriteSpec write) {
    return write.getAction() == WriteSpec.Action.COMMIT && write.getPrivilegesCount() == 0;
  }

  /** Whether a gateway has sent it for its rows. */
  public boolean isQuery() {
    return output.startsWith(GatewayKeys.RESULTS);
  }

  /** Whether it removes the output at its path. */
  public boolean removes() {
    return spec.equals(REMOVAL);
  }

  private static StageSpec drawMerging(World world) {
    StageCode code =
        new StageCode(
            world.pick(List.of(StageCode.Holding.values())),
            8,
            world.pick(List.of(20, 150, 600)),
            false,
            world.chance(0.05) ? world.between(0, 7) : -1,
            true);
    return StageSpec.newBuilder()
        .setName("merges")
        .setCode(code.encode())
        .setMerges(MergeSpec.newBuilder().setMostParts(4).setShrinks(true))
        .build();
  }

  private static StageSpec drawStage(World world, List<Integer> earlier, int positions) {
    int index = earlier.size();
    StageCode code =
        new StageCode(
            world.pick(List.of(StageCode.Holding.values())),
            positions,
            world.pick(List.of(20, 150, 400, 600)),
            positions < 100 && world.chance(0.08),
            world.chance(0.015) ? world.between(0, positions - 1) : -1,
            false);
    StageSpec.Builder stage =
        StageSpec.newBuilder()
            .setName("stage-" + index)
            .setCode(code.encode())
            .setMinSplit(world.chance(0.5) ? world.between(1, 4) : 0);
    // Now and then a second source, which the next stage reads along with the first.
    if (index > 1 || (index == 1 && world.chance(0.85))) {
      stage.addInputs(earlier.get(index - 1));
    }
    if (index > 1 && world.chance(0.4)) {
      stage.addInputs(earlier.get(index - 2));
    }
    if (world.chance(0.02)) {
      return stage.build();
    }
    // One task that can't be split plans all the stages after its own.
    if (world.chance(0.2)) {
      return stage.setMinSplit(0).addTasks(TaskSpec.newBuilder().setEnd(positions)).build();
    }
    int[] cuts =
        IntStream.range(0, world.between(0, 6))
            .map(_ -> world.between(0, positions))
            .sorted()
            .toArray();
    int start = 0;
    for (int cut : cuts) {
      stage.addTasks(TaskSpec.newBuilder().setStart(start).setEnd(cut));
      start = cut;
    }
    return stage.addTasks(TaskSpec.newBuilder().setStart(start).setEnd(positions)).build();
  }

  /** Whether it may replace anyone's output. */
  public boolean byAdministrator() {
    return analyst.equals("root");
  }

  /** What the client submits: the stages up to the first that plans the rest. */
  public JobSpec submitted() {
    return spec.toBuilder()
        .clearStages()
        .addAllStages(LaterStages.fold(spec.getStagesList()))
        .build();
  }

  /** Whether no run can succeed. */
  public boolean hasBadInput() {
    return spec.getStagesList().stream()
        .anyMatch(
            stage ->
                stage.getTasksCount() > 0 && StageCode.decode(stage.getCode()).badPosition() >= 0);
  }

  /** The output of a single-machine run, sorted. */
  public List<Integer> expected() {
    return valuesOf(spec.hasTransaction() ? 0 : spec.getStagesCount() - 1).sorted().toList();
  }

  private Stream<Integer> valuesOf(int index) {
    StageSpec stage = spec.getStages(index);
    if (stage.getTasksCount() == 0) {
      return Stream.empty();
    }
    Stream<Integer> input =
        stage.getInputsCount() == 0
            ? stage.getTasksList().stream()
                .flatMap(
                    task ->
                        IntStream.range((int) task.getStart(), (int) task.getEnd())
                            .mapToObj(position -> sourceValue(task.getPayload(), position)))
            : stage.getInputsList().stream().flatMap(this::valuesOf);
    return input.map(value -> Row.through(index, value));
  }
}
