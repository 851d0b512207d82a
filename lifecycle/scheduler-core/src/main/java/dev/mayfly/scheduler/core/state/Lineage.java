package dev.mayfly.scheduler.core.state;

import dev.mayfly.proto.KeepOutput;
import dev.mayfly.proto.ReserveJob;
import dev.mayfly.proto.RowsTaken;
import dev.mayfly.proto.SavedResult;
import dev.mayfly.protocol.ManifestKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Which versions of which outputs each result was made from. It outlasts the history of jobs, since
 * a backfill does. Past its bounds it drops the oldest results.
 */
final class Lineage {
  /** Eight months of jobs at the target's load. */
  static final int MOST_RESULTS = 100_000;

  private static final long MOST_BYTES = 24L << 20;

  /** One version of an output. Its sources all have lower numbers. */
  static final class Result {
    final long number;
    final String job;
    final String path;

    /** It rises if the result is published again after a loss. */
    long version;

    long firstVersion;

    /** Empty for a result that is known only from a job that read it. */
    final SubmitKey key;

    final Sources sources;

    /** It is a step on the way from one version of a path to a later one, or is the later one. */
    boolean appends;

    /** It was removed, or storage lost it. A pruned result is not gone, since a newer one stays. */
    boolean gone;

    /** The version of the tombstone that removed it, or zero. */
    long removedBy;

    /** An accepted loss gave it up. Another disk may still hold it. */
    boolean lost;

    /** The marker in the key of its job's receipt, if one was due. */
    @Nullable Long receiptMarker;

    /** See {@link Sameness}. Both are zero if they are not known. */
    long work;

    long query;

    /** Its job's listing hash. Empty for a job with no key. */
    String listing = "";

    long sealedAtMs;

    /** Its job was a task that may be retried, and no run by hand. */
    boolean retried;

    /** As in its seal. */
    long content;

    private Result(
        long number, String job, String path, long version, SubmitKey key, Sources sources) {
      this.number = number;
      this.job = job;
      this.path = path;
      this.version = version;
      firstVersion = version;
      this.key = key;
      this.sources = sources;
    }

    /** False if it is known only from a job that read it. */
    boolean isOfAKnownKey() {
      return !key.equals(NO_KEY);
    }

    /** Notes the version of a tombstone above it. Zero stands for none. */
    void remove(long tombstone) {
      if (!gone && tombstone > firstVersion) {
        gone = true;
        removedBy = tombstone;
      }
    }

    /** Notes that storage holds it after all. */
    void stand() {
      lost = false;
      gone = false;
      removedBy = 0;
    }

    private long bytes() {
      long names =
          (long) job.length() + path.length() + key.analyst().length() + key.key().length();
      return names + listing.length() + (Long.BYTES + 1L) * sources.numbers.length;
    }
  }

  /** Names a result. An empty job stands for whichever published that version. */
  record Version(String path, long version, String job) {
    static Version of(ManifestKey key) {
      return new Version(key.path(), key.version(), key.job());
    }

    static Version of(Job job) {
      return new Version(job.output(), job.seal.getVersion(), job.id());
    }

    boolean isNumberedAs(Version other) {
      return path.equals(other.path) && version == other.version;
    }
  }

  private static final BinaryOperator<RowsTaken> MOST =
      BinaryOperator.maxBy(Comparator.<RowsTaken>naturalOrder());
  private static final SubmitKey NO_KEY = new SubmitKey("", "");

  private final SequencedMap<Long, Result> results = new LinkedHashMap<>();
  private final Map<String, List<Result>> byPath = new HashMap<>();
  private final Map<SubmitKey, List<Result>> byKey = new HashMap<>();

  /** A job's version can rise, so these keys have none. */
  private final Map<Version, Result> byJob = new HashMap<>();

  private final Consumer<Result> dropped;
  private final BiConsumer<Result, Job> describer;
  private long bytes;

  /**
   * @param dropped hears of each result that no longer has room
   * @param describer notes a job's work in its result, before that is added
   */
  Lineage(Consumer<Result> dropped, BiConsumer<Result, Job> describer) {
    this.describer = describer;
    this.dropped = dropped;
  }

  /** What a key's jobs have published, oldest first. */
  List<Result> of(SubmitKey key) {
    return byKey.getOrDefault(key, List.of());
  }

  /** A result without a key stands for itself. */
  Result firstOfItsKey(Result result) {
    return of(result.key).stream().findFirst().orElse(result);
  }

  boolean hasDropped() {
    return !results.isEmpty() && results.firstEntry().getKey() > 1;
  }

  /** The ids of the jobs of all results. */
  Stream<String> jobs() {
    return results.values().stream().map(result -> result.job);
  }

  Optional<Result> of(Job job) {
    return find(Version.of(job));
  }

  /** The results at a path, in the order in which they became known. */
  List<Result> at(String path) {
    return byPath.getOrDefault(path, List.of());
  }

  /** Two histories may have used one version, and then one of the results is lost. */
  Optional<Result> at(String path, long version) {
    return at(path).reversed().stream()
        .filter(result -> result.version == version)
        .min(Comparator.comparing(result -> result.lost));
  }

  Optional<Result> find(Version version) {
    return version.job().isEmpty()
        ? at(version.path(), version.version())
        : Optional.ofNullable(byJob.get(new Version(version.path(), 0, version.job())));
  }

  /** The versions that a plan reads. A path stands for its newest. */
  Map<Version, RowsTaken> readBy(ReserveJob request) {
    Map<Version, RowsTaken> versions = new LinkedHashMap<>();
    for (int index = 0; index < request.getReadsCount(); index++) {
      String read = request.getReads(index);
      RowsTaken rows = Sources.at(request.getRowsTakenList(), index);
      ManifestKey.parse(read)
          .map(Version::of)
          .or(() -> newestAt(read))
          .ifPresent(version -> versions.merge(version, rows, MOST));
    }
    Version own = new Version(request.getOutput(), request.getReadVersion(), "");
    if (own.version() > 0 && versions.keySet().stream().noneMatch(own::isNumberedAs)) {
      versions.put(own, RowsTaken.UNKNOWN_ROWS);
    }
    return versions;
  }

  private Optional<Version> newestAt(String path) {
    return at(path).stream()
        .filter(result -> !result.gone)
        .max(Comparator.comparingLong(result -> result.version))
        .map(result -> new Version(path, result.version, result.job));
  }

  /** Those of these versions that are known. */
  Sources known(Map<Version, RowsTaken> versions) {
    return sources(versions, this::find);
  }

  /** These versions, which all become known. */
  Sources note(Map<Version, RowsTaken> versions) {
    return sources(
        versions,
        read ->
            find(read)
                .or(
                    () ->
                        Optional.of(
                            addWithinBounds(
                                next(
                                    read.job(),
                                    read.path(),
                                    read.version(),
                                    NO_KEY,
                                    Sources.NONE)))));
  }

  private static Sources sources(
      Map<Version, RowsTaken> versions, Function<Version, Optional<Result>> find) {
    SortedMap<Long, RowsTaken> byNumber = new TreeMap<>();
    versions.forEach(
        (read, rows) -> find.apply(read).ifPresent(its -> byNumber.merge(its.number, rows, MOST)));
    return Sources.of(byNumber);
  }

  private static long[] numbers(List<Result> some) {
    return some.stream().mapToLong(result -> result.number).distinct().sorted().toArray();
  }

  /** These results and all that they were made from, down to a number. */
  Set<Result> ancestry(long[] numbers, long lowest) {
    Set<Result> found = new LinkedHashSet<>();
    for (Deque<long[]> next = new ArrayDeque<>(List.of(numbers)); !next.isEmpty(); ) {
      for (long number : next.pop()) {
        Result result = number < lowest ? null : results.get(number);
        if (result != null && found.add(result)) {
          next.push(result.sources.numbers);
        }
      }
    }
    return found;
  }

  /** Those of these results that are still known. */
  List<Result> numbered(long[] numbers) {
    return Arrays.stream(numbers).mapToObj(results::get).filter(Objects::nonNull).toList();
  }

  /** The numbers of the results that a step of an append has read. */
  Set<Long> passedOn() {
    Set<Long> numbers = new HashSet<>();
    results.values().stream()
        .filter(result -> result.appends)
        .forEach(step -> Arrays.stream(step.sources.numbers).forEach(numbers::add));
    return numbers;
  }

  /** A staging path's first version is already a step of an append, and a table's is not. */
  boolean isStaging(String path) {
    return !at(path).isEmpty() && at(path).getFirst().appends;
  }

  /** The newest version of a path that these results were made from. */
  Optional<Result> base(long[] numbers, String path) {
    return at(path).isEmpty()
        ? Optional.empty()
        : ancestry(numbers, at(path).getFirst().number).stream()
            .filter(result -> result.path.equals(path))
            .max(Comparator.comparingLong(result -> result.version));
  }

  /** Some results, oldest first, and all that have been made from them. */
  Set<Result> offspring(List<Result> firsts) {
    return offspring(firsts, RowsTaken.NO_ROWS);
  }

  /** The same, through steps that each took at least so much. */
  Set<Result> offspring(List<Result> firsts, RowsTaken least) {
    Map<Long, Result> found = new LinkedHashMap<>();
    firsts.forEach(first -> found.put(first.number, first));
    for (long number = firsts.getFirst().number + 1; results.containsKey(number); number++) {
      Result result = Objects.requireNonNull(results.get(number));
      if (Arrays.stream(result.sources.giving(least)).anyMatch(found::containsKey)) {
        found.put(number, result);
      }
    }
    return new LinkedHashSet<>(found.values());
  }

  /** Notes what a job has sealed. */
  void sealed(Job job) {
    if (job.removes()) {
      at(job.output()).forEach(removed -> removed.remove(job.seal.getVersion()));
      return;
    }
    Optional<Result> base = base(job.sources.numbers, job.output());
    Result result =
        next(
            job.id(),
            job.output(),
            job.seal.getVersion(),
            SubmitKey.of(job.reservation),
            job.sources);
    describer.accept(result, job);
    addWithinBounds(result);
    result.receiptMarker = job.seal.hasMarker() ? job.seal.getMarker() : null;
    result.appends = base.isPresent() || job.reservation.hasReadVersion();
    base.ifPresent(
        first -> {
          Set<Result> steps = offspring(List.of(first));
          steps.retainAll(ancestry(job.sources.numbers, first.number + 1));
          steps.forEach(step -> step.appends = true);
        });
  }

  /** Notes that storage holds no version of a path above this one. */
  void loseAbove(String path, long version) {
    at(path).forEach(result -> result.gone |= result.version > version);
  }

  /** The jobs whose staged rows are lost, and had gone on into a result that stands. */
  Set<String> lostAfterUse() {
    return ancestry(numbers(results.values().stream().filter(result -> !result.gone).toList()), 0)
        .stream()
        .filter(result -> result.lost && result.appends && isStaging(result.path))
        .map(result -> result.job)
        .collect(Collectors.toSet());
  }

  /** The results that jobs are known to have sealed. */
  Stream<Result> ofKnownJobs() {
    return results.values().stream().filter(result -> !result.job.isEmpty());
  }

  /**
   * Notes what a loss has left at a path. It may have undone a removal, or an earlier loss: a disk
   * on which a result was never given up has a higher version only if that result came before it.
   */
  void keep(KeepOutput output) {
    boolean removed = new ManifestKey(output.getPath(), 1, output.getKeptJob()).isTombstone();
    Set<String> givenUp = Set.copyOf(output.getGivenUpList());
    for (Result result : at(output.getPath())) {
      if (output.getKept() > 0 && result.job.equals(output.getKeptJob())) {
        result.stand();
        result.version = output.getNewest();
      } else if (result.firstVersion > output.getKept() || givenUp.contains(result.job)) {
        // One that never reached any disk is gone for good.
        result.lost |= !result.gone || result.removedBy > 0;
        result.gone = true;
      } else {
        if (result.lost) {
          result.lost = false;
          result.gone = result.removedBy > 0;
        }
        if (result.version >= output.getKept()) {
          result.version = result.firstVersion;
        }
        if (removed) {
          result.gone = true;
        } else if (result.removedBy > output.getKept()) {
          result.gone = false;
          result.removedBy = 0;
        }
      }
    }
  }

  private Result next(String job, String path, long version, SubmitKey key, Sources sources) {
    long number = results.isEmpty() ? 1 : results.lastEntry().getKey() + 1;
    return new Result(number, job, path, version, key, sources);
  }

  private Result addWithinBounds(Result result) {
    add(result);
    while (results.size() > MOST_RESULTS || bytes > MOST_BYTES) {
      Result oldest = results.pollFirstEntry().getValue();
      bytes -= oldest.bytes();
      byPath.computeIfPresent(oldest.path, (_, all) -> withoutFirst(all));
      byKey.computeIfPresent(oldest.key, (_, all) -> withoutFirst(all));
      byJob.remove(new Version(oldest.path, 0, oldest.job), oldest);
      dropped.accept(oldest);
    }
    return result;
  }

  private void add(Result result) {
    results.put(result.number, result);
    bytes += result.bytes();
    byJob.put(new Version(result.path, 0, result.job), result);
    byPath.computeIfAbsent(result.path, _ -> new ArrayList<>(1)).add(result);
    if (result.isOfAKnownKey()) {
      byKey.computeIfAbsent(result.key, _ -> new ArrayList<>(1)).add(result);
    }
  }

  private static @Nullable List<Result> withoutFirst(List<Result> all) {
    all.removeFirst();
    return all.isEmpty() ? null : all;
  }

  List<SavedResult> save() {
    return results.values().stream().map(Lineage::save).toList();
  }

  private static SavedResult save(Result result) {
    SavedResult.Builder saved =
        SavedResult.newBuilder()
            .setNumber(result.number)
            .setJob(result.job)
            .setPath(result.path)
            .setVersion(result.version)
            .setAnalyst(result.key.analyst())
            .setKey(result.key.key())
            .addAllRowsTaken(result.sources.taken())
            .setAppends(result.appends)
            .setGone(result.gone)
            .setRemovedBy(result.removedBy)
            .setFirstVersion(result.firstVersion == result.version ? 0 : result.firstVersion)
            .setWork(result.work)
            .setQuery(result.query)
            .setListingHash(result.listing)
            .setSealedAtMs(result.sealedAtMs)
            .setRetried(result.retried)
            .setContent(result.content)
            .setLost(result.lost);
    Arrays.stream(result.sources.numbers).forEach(n -> saved.addSourcesBack(result.number - n));
    Optional.ofNullable(result.receiptMarker).ifPresent(saved::setReceiptMarker);
    return saved.build();
  }

  void load(Collection<SavedResult> all) {
    for (SavedResult saved : all) {
      long number = saved.getNumber();
      Result result =
          new Result(
              number,
              saved.getJob(),
              saved.getPath(),
              saved.getVersion(),
              new SubmitKey(saved.getAnalyst(), saved.getKey()),
              new Sources(
                  saved.getSourcesBackList().stream().mapToLong(back -> number - back).toArray(),
                  saved.getRowsTakenList()));
      result.appends = saved.getAppends();
      result.gone = saved.getGone();
      result.removedBy = saved.getRemovedBy();
      result.firstVersion = saved.getFirstVersion() > 0 ? saved.getFirstVersion() : result.version;
      result.lost = saved.getLost();
      result.work = saved.getWork();
      result.query = saved.getQuery();
      result.receiptMarker = saved.hasReceiptMarker() ? saved.getReceiptMarker() : null;
      result.listing = saved.getListingHash();
      result.sealedAtMs = saved.getSealedAtMs();
      result.retried = saved.getRetried();
      result.content = saved.getContent();
      add(result);
    }
  }
}
