package dev.mayfly.scheduler.core.state.outputs;

import dev.mayfly.proto.SavedState;
import dev.mayfly.proto.SpentKey;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.jobs.ForRules;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.keys.SubmitKey;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The successes of keys whose {@linkplain KeyMarks marks} the leader has yet to store. */
public final class SpentKeys {
  private final Lineage lineage;
  private final Map<String, Job> jobs;

  /** By the mark's name. The leader admits no lasting key while too many wait here. */
  private final NavigableMap<String, SpentKey> unmarked = new TreeMap<>();

  /**
   * The keys of which 0.4.0 remembered nothing else. None is added, and they stay, since a bucket
   * from before the upgrade would lack their marks.
   */
  private final Map<SubmitKey, SpentKey> inherited = new LinkedHashMap<>();

  /** Takes a live view of the history's jobs, by id. */
  public SpentKeys(Lineage lineage, Map<String, Job> jobs) {
    this.lineage = lineage;
    this.jobs = jobs;
  }

  public int unmarkedCount() {
    return unmarked.size();
  }

  public List<SpentKey> someUnmarked(int most) {
    return unmarked.values().stream().limit(most).toList();
  }

  /** Those of one key. */
  public List<SpentKey> unmarked(String analyst, String key) {
    String folder = KeyMarks.folderOf(analyst, key);
    return List.copyOf(unmarked.subMap(folder, folder + Character.MAX_VALUE).values());
  }

  /** The success of a key, if 0.4.0 remembered only that there was one. */
  public Optional<SpentKey> inherited(SubmitKey key) {
    return Optional.ofNullable(inherited.get(key));
  }

  @ForRules
  public void succeeded(Job job) {
    if (SubmitKey.lasts(job.reservation)) {
      add(
          lineage
              .of(job)
              .filter(result -> !result.isForeign())
              .orElseGet(() -> Result.sealedBy(0, job))
              .success());
    }
  }

  /** Notes that the bucket may lack the mark of any success that the log knows. */
  @ForRules
  public void markAgain() {
    inherited.values().forEach(this::add);
    lineage
        .ofKnownJobs()
        .filter(result -> result.needsMark() && result.wasReported(jobs))
        .forEach(result -> add(result.success()));
    jobs.values().stream().filter(job -> job.state == JobState.SUCCEEDED).forEach(this::succeeded);
  }

  @ForRules
  public void confirm(List<String> names) {
    names.forEach(unmarked::remove);
  }

  private void add(SpentKey success) {
    unmarked.put(KeyMarks.nameOf(success), success);
  }

  public SavedState.Builder save(SavedState.Builder saved) {
    return saved
        .setMarksKeys(true)
        .addAllSpentKeys(inherited.values())
        .addAllUnmarkedKeys(unmarked.values());
  }

  /** The rest of the state must be loaded. */
  @ForRules
  public void load(SavedState saved) {
    saved
        .getSpentKeysList()
        .forEach(key -> inherited.put(new SubmitKey(key.getAnalyst(), key.getKey()), key));
    saved.getUnmarkedKeysList().forEach(this::add);
    if (!saved.getMarksKeys()) {
      markAgain();
    }
  }
}
