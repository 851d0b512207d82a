package dev.mayfly.scheduler.core.state.jobs;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.SavedKeptStage;
import dev.mayfly.proto.SegmentList;
import dev.mayfly.protocol.Hashes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Takes the {@link KeptWork} from a job that is failing. */
public final class Keeping {
  private Keeping() {}

  /** The work of a job that is failing, unless it has none or is not to keep it. */
  public static Optional<KeptWork> workOf(Job job, long at) {
    long keepMs = job.spec.getResume().getKeepMs();
    if (keepMs == 0
        || job.stages.stream()
            .flatMap(stage -> stage.tasks.stream())
            .allMatch(task -> task.head == null)) {
      return Optional.empty();
    }
    KeptWork work = new KeptWork(at + keepMs, job.spec, job.findings.toMessage());
    Function<Stage, ByteString> hashes = listHashes();
    job.stages.forEach(stage -> work.add(workOf(stage, hashes)));
    return Optional.of(work);
  }

  /** The stage must have no live lease. */
  private static KeptStage workOf(Stage stage, Function<Stage, ByteString> listHash) {
    SavedKeptStage.Builder saved =
        SavedKeptStage.newBuilder().setNumber(stage.index()).setStage(stage.save());
    if (stage.ready()) {
      stage.inputs().stream().map(listHash).forEach(saved::addInputHashes);
    }
    if (stage.plannedTheRest) {
      List<Stage> all = Phasing.restOfPhase(stage);
      Stage last =
          all.stream()
              .skip(1)
              .filter(later -> later.plannedTheRest)
              .findFirst()
              .orElse(all.getLast());
      saved.setPlanned(last.index() - stage.index());
    }
    return new KeptStage(saved.build(), stage.tasks.stream().map(Task::save).toList());
  }

  /** Identifies what a finished stage's readers get. Each stage is hashed once. */
  static Function<Stage, ByteString> listHashes() {
    Map<Stage, ByteString> known = new HashMap<>();
    return stage ->
        known.computeIfAbsent(
            stage,
            _ ->
                Hashes.sliceOf(SegmentList.newBuilder().addAllSegments(stage.segments()).build())
                    .getSha256());
  }
}
