package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.SpentKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;

/** The jobs of each submit key, and the keys of appends that are otherwise forgotten. */
final class SubmitKeys {
  private static final int MOST_SPENT = 100_000;

  private final Map<SubmitKey, List<Job>> jobs = new HashMap<>();
  private final SequencedMap<SubmitKey, SpentKey> spent = new LinkedHashMap<>();

  /** Oldest first. A job that has freed its key may be forgotten after its successor. */
  List<Job> jobs(SubmitKey key) {
    return jobs.getOrDefault(key, List.of());
  }

  Optional<Job> last(SubmitKey key) {
    return jobs(key).reversed().stream().findFirst();
  }

  /** The forgotten job that has already appended under a key. */
  Optional<String> spentBy(SubmitKey key) {
    return Optional.ofNullable(spent.get(key)).map(SpentKey::getJob);
  }

  Set<String> spentJobs() {
    return spent.values().stream().map(SpentKey::getJob).collect(Collectors.toSet());
  }

  void add(Job job) {
    jobs.computeIfAbsent(SubmitKey.of(job.reservation), _ -> new ArrayList<>(1)).add(job);
  }

  void forget(Job job) {
    jobs.computeIfPresent(
        SubmitKey.of(job.reservation), (_, all) -> all.remove(job) && all.isEmpty() ? null : all);
  }

  void spend(SubmitKey key, String job) {
    spend(SpentKey.newBuilder().setAnalyst(key.analyst()).setKey(key.key()).setJob(job).build());
  }

  void spend(SpentKey key) {
    spent.put(new SubmitKey(key.getAnalyst(), key.getKey()), key);
    if (spent.size() > MOST_SPENT) {
      spent.pollFirstEntry();
    }
  }

  Collection<SpentKey> spent() {
    return spent.values();
  }
}
