package dev.mayfly.scheduler.core.state.keys;

import dev.mayfly.proto.SavedState;
import dev.mayfly.proto.SpentKey;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.outputs.Result;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The successes of keys whose {@linkplain KeyMarks marks} the leader has yet to store. */
public final class SpentKeys {
  private final State state;

  /** By the mark's name. The leader admits no lasting key while too many wait here. */
  private final NavigableMap<String, SpentKey> unmarked = new TreeMap<>();

  /**
   * The keys of which 0.4.0 remembered nothing else. None is added, and they stay, since a bucket
   * from before the upgrade would lack their marks.
   */
  private final Map<SubmitKey, SpentKey> inherited = new LinkedHashMap<>();

  public SpentKeys(State state) {
    this.state = state;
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

  public void succeeded(Job job) {
    if (SubmitKey.lasts(job.reservation)) {
      add(
          state
              .lineage
              .of(job)
              .filter(result -> !result.isForeign())
              .orElseGet(() -> Result.sealedBy(0, job))
              .success());
    }
  }

  /** Notes that the bucket may lack the mark of any success that the log knows. */
  public void markAgain() {
    inherited.values().forEach(this::add);
    state
        .lineage
        .ofKnownJobs()
        .filter(result -> result.needsMark() && state.wasReported(result))
        .forEach(result -> add(result.success()));
    state.jobs().stream().filter(job -> job.state == JobState.SUCCEEDED).forEach(this::succeeded);
  }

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
