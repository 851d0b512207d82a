package dev.mayfly.scheduler.core.state.jobs;

import dev.mayfly.proto.Findings;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.SavedWork;
import dev.mayfly.protocol.Bundles;
import dev.mayfly.protocol.LoggedSegments;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a failed job had committed. No lease, roll-back or merge can reach it. The job that resumes
 * it takes it over, and {@linkplain Inheritance moves into its own stages} what they would repeat.
 */
public final class KeptWork {
  final long untilMs;
  public final JobSpec spec;
  final Findings findings;

  /** By their numbers in the failed job. */
  public final SortedMap<Integer, KeptStage> stages = new TreeMap<>();

  private long taskBytes;
  long loggedBytes;

  public KeptWork(long untilMs, JobSpec spec, Findings findings) {
    this.untilMs = untilMs;
    this.spec = spec;
    this.findings = findings;
  }

  public long untilMs() {
    return untilMs;
  }

  /** That of the failed job, without its stages. */
  public JobSpec spec() {
    return spec;
  }

  /** Its {@link Footprint}. */
  public long bytes() {
    return taskBytes
        + HeapBytes.ofParts(spec.getTransaction())
        + 2L * spec.getSerializedSize()
        + 3L * findings.getSerializedSize();
  }

  @ForRules
  public void add(KeptStage stage) {
    stages.put(stage.number(), stage);
    taskBytes += HeapBytes.of(stage);
    loggedBytes += loggedBytesOf(stage);
  }

  void remove(KeptStage stage) {
    stages.remove(stage.number());
    taskBytes -= HeapBytes.of(stage);
    loggedBytes -= loggedBytesOf(stage);
  }

  private static long loggedBytesOf(KeptStage stage) {
    return stage.tasks().stream()
        .mapToLong(task -> LoggedSegments.bytesOf(task.getSegmentsList()))
        .sum();
  }

  /** The keys of the objects that it names, in the wanted folders at least. */
  Stream<String> objects(String job, Predicate<String> wantedFolder) {
    Stream<String> lists =
        findings.getSetAsideList().stream()
            .filter(each -> stages.containsKey(each.getStage()))
            .flatMap(each -> each.getListsList().stream())
            .map(ObjectRef::getKey);
    return Stream.concat(
        lists,
        stages.values().stream()
            .flatMap(stage -> stage.tasks().stream())
            .flatMap(
                task ->
                    Stream.concat(
                        task.getSegmentsList().stream()
                            .flatMap(segment -> Bundles.keys(segment, wantedFolder)),
                        KeptFolders.objectsOf(task.getHead(), job))));
  }

  Stream<String> keptFolders() {
    return stages.values().stream()
        .flatMap(stage -> stage.tasks().stream())
        .flatMap(task -> task.getHead().getKeptFoldersList().stream());
  }

  public SavedWork save() {
    return SavedWork.newBuilder()
        .setUntilMs(untilMs)
        .setSpec(spec)
        .setFindings(findings)
        .addAllStages(stages.values().stream().map(KeptStage::saved).toList())
        .build();
  }
}
