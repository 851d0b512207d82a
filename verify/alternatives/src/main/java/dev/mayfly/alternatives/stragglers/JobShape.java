package dev.mayfly.alternatives.stragglers;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.MergeSpec;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.TaskSpec;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A job, as the stages that it runs one after another. */
final class JobShape {
  static final Map<String, JobShape> NAMED =
      new TreeMap<>(
          Map.of(
              "SCAN_AND_MERGES",
              new JobShape(
                  100,
                  new Work(100, 170, Input.SPLITTABLE, 37),
                  new Work(25, 3, Input.WHOLE, 0),
                  new Work(8, 2, Input.WHOLE, 0)),
              "ROOMY_SCAN",
              new JobShape(64, new Work(60, 100, Input.SPLITTABLE, 37)),
              "SHORT_SCAN",
              new JobShape(60, new Work(60, 20, Input.SPLITTABLE, 37)),
              "WAVES",
              new JobShape(30, new Work(300, 2, Input.WHOLE, 0)),
              "GZIP_FILES",
              new JobShape(20, new Work(20, 80, Input.GZIP, 37))));

  /** The position of a gzip file's reader says nothing of how far it is. */
  enum Input {
    SPLITTABLE,
    WHOLE,
    GZIP,
    /** The nightly job's scan, whose checkpoints are segments of real sizes. */
    NIGHTLY,
    /** The same, with early merges. */
    NIGHTLY_MERGED
  }

  /** A stage whose tasks each take so long on an average worker, and flush so much at a save. */
  record Work(int tasks, int seconds, Input input, int flushMegabytes) {
    long bytes() {
      return seconds * 1000L * BYTES_PER_MS;
    }
  }

  static final long BYTES_PER_MS = 78_000;

  final int slots;

  final List<Work> stages;

  JobShape(int slots, Work... stages) {
    this.slots = slots;
    this.stages = List.of(stages);
  }

  /** Whether it is the nightly job's scan, whose run ends when its readers could start. */
  boolean nightly() {
    return stages.getFirst().input().compareTo(Input.NIGHTLY) >= 0;
  }

  /** How long it takes if nothing costs time but the work itself. */
  int idealSeconds() {
    return stages.stream()
        .mapToInt(work -> Math.ceilDiv(work.tasks(), slots) * work.seconds())
        .sum();
  }

  JobSpec spec(boolean ownCode) {
    JobSpec.Builder job = JobSpec.newBuilder().setName("job");
    if (ownCode) {
      job.setJar(Blob.newBuilder().setInline(ByteString.copyFromUtf8("a JAR")));
    }
    for (Work work : stages) {
      StageSpec.Builder stage = StageSpec.newBuilder().setName("stage");
      if (job.getStagesCount() > 0) {
        stage.addInputs(job.getStagesCount() - 1);
      }
      if (work.input() == Input.SPLITTABLE || nightly()) {
        stage.setMinSplit(16 << 20);
      }
      job.addStages(
          stage.addAllTasks(
              Collections.nCopies(
                  work.tasks(), TaskSpec.newBuilder().setEnd(work.bytes()).build())));
    }
    if (stages.getFirst().input() == Input.NIGHTLY_MERGED) {
      job.addStages(
          StageSpec.newBuilder()
              .setName("merges")
              .setMerges(MergeSpec.newBuilder().setMostParts(256).setShrinks(true)));
    }
    if (nightly()) {
      job.addStages(StageSpec.newBuilder().addInputs(0).addTasks(TaskSpec.newBuilder().setEnd(1)));
    }
    return job.build();
  }
}
