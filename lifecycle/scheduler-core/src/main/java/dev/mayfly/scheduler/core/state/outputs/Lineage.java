package dev.mayfly.scheduler.core.state.outputs;

import dev.mayfly.proto.KeepOutput;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.SavedResult;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.core.state.jobs.ForRules;
import dev.mayfly.scheduler.core.state.jobs.Job;
import dev.mayfly.scheduler.core.state.keys.SubmitKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which versions of which outputs each result was made from. It outlasts the history of jobs, since
 * a backfill does. Past its bounds it drops the oldest results.
 */
public final class Lineage {
  /** Eight months of jobs at the target's load. */
  public static final int MOST_RESULTS = 100_000;

  private static final long MOST_BYTES = 24L << 20;

  private final SequencedMap<Long, Result> results = new LinkedHashMap<>();
  private final Map<String, List<Result>> byPath = new HashMap<>();
  private final Map<SubmitKey, List<Result>> byKey = new HashMap<>();

  /** A job's version can rise, so these keys have none. */
  private final Map<Version, Result> byJob = new HashMap<>();

  private long bytes;

  public Lineage() {}

  /** What a key's jobs have sealed, oldest first. */
  public List<Result> of(SubmitKey key) {
    return Collections.unmodifiableList(byKey.getOrDefault(key, List.of()));
  }

  public Optional<Result> of(Job job) {
    return find(Version.of(job));
  }

  public Collection<Result> newestFirst() {
    return Collections.unmodifiableCollection(results.reversed().values());
  }

  public boolean hasDropped() {
    return !results.isEmpty() && results.firstEntry().getKey() > 1;
  }

  /** The ids of the jobs of all results. */
  public Stream<String> jobs() {
    return results.values().stream().map(result -> result.job);
  }

  public Set<String> paths() {
    return Collections.unmodifiableSet(byPath.keySet());
  }

  /** The results at a path, in the order in which they became known. */
  public List<Result> at(String path) {
    return Collections.unmodifiableList(byPath.getOrDefault(path, List.of()));
  }

  /** Two histories may have used one version, and then one of the results is lost. */
  public Optional<Result> at(String path, long version) {
    return at(path).reversed().stream()
        .filter(result -> result.version == version)
        .min(Comparator.comparing(result -> result.lost));
  }

  private Optional<Result> find(Version version) {
    return version.job().isEmpty()
        ? at(version.path(), version.version())
        : Optional.ofNullable(byJob.get(new Version(version.path(), 0, version.job())));
  }

  /** The versions that a plan reads. A path stands for its newest. */
  private Set<Version> readBy(ReserveJob request) {
    Set<Version> versions = new LinkedHashSet<>();
    for (String read : request.getReadsList()) {
      ManifestKey.parse(read).map(Version::of).or(() -> newestAt(read)).ifPresent(versions::add);
    }
    Version own = new Version(request.getOutput(), request.getReadVersion(), "");
    if (own.version() > 0 && versions.stream().noneMatch(own::isNumberedAs)) {
      versions.add(own);
    }
    return versions;
  }

  private Optional<Version> newestAt(String path) {
    return at(path).stream()
        .filter(result -> !result.gone)
        .max(Comparator.comparingLong(result -> result.version))
        .map(result -> new Version(path, result.version, result.job));
  }

  /** What a plan reads. A version that is not known comes as a foreign result, above all others. */
  public List<Result> inputsOf(ReserveJob request) {
    return readBy(request).stream()
        .map(read -> find(read).orElseGet(() -> Result.foreign(Long.MAX_VALUE, read)))
        .distinct()
        .toList();
  }

  /** Returns the numbers of the versions that a plan reads, which all become known. */
  @ForRules
  public long[] note(ReserveJob request) {
    return readBy(request).stream()
        .map(read -> find(read).orElseGet(() -> addWithinBounds(Result.foreign(next(), read))))
        .mapToLong(Result::number)
        .distinct()
        .sorted()
        .toArray();
  }

  /** Those that are still known. */
  public List<Result> sourcesOf(Result result) {
    return numbered(result.sources);
  }

  /** Whether a source whose number is at least {@code floor} is no longer known. */
  public boolean hasDroppedSourceOf(Result result, long floor) {
    return Arrays.stream(result.sources)
        .anyMatch(source -> source >= floor && !results.containsKey(source));
  }

  /** Those of these results that are still known. */
  public List<Result> numbered(long[] numbers) {
    return Arrays.stream(numbers).mapToObj(results::get).filter(Objects::nonNull).toList();
  }

  /** Notes what a job has sealed. Results that are only printed would crowd out the others. */
  @ForRules
  public void sealed(Job job) {
    if (job.removes()) {
      at(job.output()).forEach(removed -> removed.remove(job.seal.getVersion()));
    } else if (Result.needsReceipt(job)) {
      addWithinBounds(Result.sealedBy(next(), job));
    }
  }

  /** Notes that storage holds no version of a path above this one. */
  @ForRules
  public void loseAbove(String path, long version) {
    at(path).forEach(result -> result.gone |= result.version > version);
  }

  /** The results that jobs are known to have sealed. */
  public Stream<Result> ofKnownJobs() {
    return results.values().stream().filter(result -> !result.job.isEmpty());
  }

  /** Notes what a loss has left at a path. */
  @ForRules
  public void keep(KeepOutput output) {
    Set<String> givenUp = Set.copyOf(output.getGivenUpList());
    at(output.getPath()).forEach(result -> result.keep(output, givenUp.contains(result.job)));
  }

  private long next() {
    return results.isEmpty() ? 1 : results.lastEntry().getKey() + 1;
  }

  private Result addWithinBounds(Result result) {
    add(result);
    while (results.size() > MOST_RESULTS || bytes > MOST_BYTES) {
      Result oldest = results.pollFirstEntry().getValue();
      bytes -= oldest.bytes();
      byPath.computeIfPresent(oldest.path, (_, all) -> withoutFirst(all));
      byKey.computeIfPresent(oldest.key, (_, all) -> withoutFirst(all));
      byJob.remove(new Version(oldest.path, 0, oldest.job), oldest);
    }
    return result;
  }

  private void add(Result result) {
    results.put(result.number, result);
    bytes += result.bytes();
    byJob.put(new Version(result.path, 0, result.job), result);
    byPath.computeIfAbsent(result.path, _ -> new ArrayList<>(1)).add(result);
    if (!result.isForeign()) {
      byKey.computeIfAbsent(result.key, _ -> new ArrayList<>(1)).add(result);
    }
  }

  private static @Nullable List<Result> withoutFirst(List<Result> all) {
    all.removeFirst();
    return all.isEmpty() ? null : all;
  }

  public List<SavedResult> save() {
    return results.values().stream().map(Result::save).toList();
  }

  @ForRules
  public void load(Collection<SavedResult> all) {
    all.stream().map(Result::load).forEach(this::add);
  }
}
