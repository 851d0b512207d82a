package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.protocol.GatewayKeys;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.history.ReceiptShelf.Lost;
import dev.mayfly.scheduler.core.state.bucket.Receipts.Remembered;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An output path at a loss: the jobs that may have published there, and what storage holds. */
final class PathAtLoss {
  final String path;
  final List<Job> jobs = new ArrayList<>();
  final List<Lost> receipts = new ArrayList<>();
  final List<Remembered> results = new ArrayList<>();
  Event.Surveyed found = new Event.Surveyed(List.of(), List.of());

  private final Map<String, ManifestKey> wholeByJob = new HashMap<>();
  private final NavigableSet<Long> tombstones = new TreeSet<>();

  PathAtLoss(String path) {
    this.path = path;
  }

  void surveyed(Event.Surveyed survey) {
    found = survey;
    for (ManifestKey key : survey.whole()) {
      wholeByJob.putIfAbsent(key.writer(), key);
      if (key.isTombstone()) {
        tombstones.add(key.version());
      }
    }
  }

  /** The jobs of which the log is to say whether they can be read. */
  List<String> jobIds() {
    return Stream.concat(
            jobs.stream().map(Job::id), receipts.stream().map(lost -> lost.key().job()))
        .toList();
  }

  /** Whether the log or a receipt names it, and not only the bucket's listing. */
  boolean isKnown() {
    return !jobs.isEmpty() || !receipts.isEmpty() || !results.isEmpty();
  }

  /** A query's result expires with no tombstone, and its path is never used again. */
  boolean hasExpired() {
    return path.startsWith(GatewayKeys.RESULTS)
        && found.whole().isEmpty()
        && found.broken().isEmpty()
        && jobs.stream().allMatch(Job::pruned);
  }

  Optional<ManifestKey> wholeOf(String job) {
    return Optional.ofNullable(wholeByJob.get(job));
  }

  /** The version of the first tombstone above one. */
  Optional<Long> removalOf(long version) {
    return Optional.ofNullable(tombstones.higher(version));
  }

  Optional<ManifestKey> newestWhole() {
    return found.whole().stream().findFirst();
  }

  long kept() {
    return newestWhole().map(ManifestKey::version).orElse(0L);
  }

  /** The highest version that storage holds, or may yet be sent. */
  long highest() {
    return Stream.of(
            jobs.stream().mapToLong(job -> job.seal().getVersion()),
            receipts.stream().mapToLong(Lost::version),
            results.stream().mapToLong(Remembered::highest),
            found.broken().stream().mapToLong(ManifestKey::version))
        .flatMapToLong(versions -> versions)
        .reduce(kept(), Math::max);
  }

  long newest() {
    return highest() > kept() ? Math.min(highest() + 1, ManifestKey.MAX_VERSION) : kept();
  }

  /**
   * The jobs that published only in another history. A log that has been lost uses versions again,
   * so theirs may lie below the kept one.
   */
  List<String> foreign(ReceiptShelf.Contents shelved) {
    Map<Long, List<ManifestKey>> stored =
        Stream.concat(found.whole().stream(), found.unread().stream())
            .collect(Collectors.groupingBy(ManifestKey::version));
    Stream<String> withoutReceipt =
        results.stream()
            .filter(result -> result.receipt().filter(shelved::neverHad).isPresent())
            .map(Remembered::job);
    Stream<String> withAnothersVersion =
        firstVersions().entrySet().stream()
            .filter(job -> isAnothers(stored.getOrDefault(job.getValue(), List.of()), job.getKey()))
            .map(Map.Entry::getKey);
    return Stream.concat(withoutReceipt, withAnothersVersion)
        .filter(job -> wholeOf(job).isEmpty())
        .toList();
  }

  private static boolean isAnothers(List<ManifestKey> ofOneVersion, String job) {
    return !ofOneVersion.isEmpty() && ofOneVersion.stream().noneMatch(key -> key.isBy(job));
  }

  /** The jobs that were first sealed above the kept version, or those that were not. */
  List<String> sealed(boolean aboveKept) {
    Map<String, Long> versions = firstVersions();
    long kept = kept();
    versions.values().removeIf(version -> version > kept != aboveKept);
    return List.copyOf(versions.keySet());
  }

  private Map<String, Long> firstVersions() {
    Map<String, Long> versions = new LinkedHashMap<>();
    results.forEach(result -> versions.put(result.job(), result.firstVersion()));
    receipts.forEach(lost -> versions.putIfAbsent(lost.key().job(), lost.version()));
    jobs.forEach(job -> versions.putIfAbsent(job.id(), job.seal().getVersion()));
    return versions;
  }
}
