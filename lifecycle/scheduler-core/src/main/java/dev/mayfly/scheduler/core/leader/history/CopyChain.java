package dev.mayfly.scheduler.core.leader.history;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.SavedCatalog;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import dev.mayfly.scheduler.core.state.catalog.Releases;
import dev.mayfly.scheduler.core.state.catalog.Spans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds on one disk a whole catalog to start from, and the chain of copies that reaches highest
 * above it. Each copy names the one before it. The start is the newest commit that accepted a loss
 * or else the last summary but one, so the chain has a bounded length but is not short.
 */
final class CopyChain {
  static final int READ_AT_ONCE = 8;

  /** Copies are listed by so many of the digits of their sequences, which is by the thousand. */
  private static final int LISTED_DIGITS = 13;

  private record Read(CommitId id, Optional<CatalogCommit> copy) {}

  private record Link(CommitId previous, boolean releases) {}

  private final DiskWitness witness;
  private final Set<String> jobs;
  private final Set<CommitSummary> ofJobs = new LinkedHashSet<>();

  /** For each copy from which a chain leads back to the start. */
  private final Map<CommitId, Link> links = new HashMap<>();

  private SavedCatalog start = SavedCatalog.getDefaultInstance();
  private long unreadUpTo;
  private List<CommitId> copies = List.of();
  private CommitId tip = CommitId.getDefaultInstance();
  private @Nullable CommitId lastRead;

  /** The copy that the latest break in a chain lacks. */
  private @Nullable CommitId missing;

  private @Nullable String tooNew;

  /**
   * @param jobs the founders of the folders about whose jobs the log wants to know
   */
  CopyChain(DiskWitness witness, Set<String> jobs) {
    this.witness = witness;
    this.jobs = jobs;
  }

  void find(Runnable then) {
    witness.run(
        new Effect.ListKeys(CatalogObjects.SUMMARIES),
        listed -> {
          NavigableMap<Long, String> summaries =
              CatalogObjects.summariesAmong(((Event.Listed) listed).keys());
          Map.Entry<Long, String> newest = summaries.pollLastEntry();
          startFromAny(summaries, () -> bridge(newest, then));
        });
  }

  private void startFromAny(NavigableMap<Long, String> summaries, Runnable then) {
    Map.Entry<Long, String> summary = summaries.pollLastEntry();
    if (summary == null) {
      follow(SavedCatalog.getDefaultInstance(), then);
    } else {
      startFrom(summary, then, () -> startFromAny(summaries, then));
    }
  }

  /** A copy that is missing below the newest summary costs nothing. */
  private void bridge(Map.@Nullable Entry<Long, String> newest, Runnable then) {
    if (newest != null && tip.getSequence() < newest.getKey() && highest() >= newest.getKey()) {
      startFrom(newest, then, then);
    } else {
      then.run();
    }
  }

  private void startFrom(Map.Entry<Long, String> summary, Runnable then, Runnable ifDamaged) {
    get(
        summary.getValue(),
        bytes ->
            CatalogObjects.summary(summary.getKey(), bytes)
                .ifPresentOrElse(catalog -> follow(catalog, then), ifDamaged));
  }

  private void follow(SavedCatalog summary, Runnable then) {
    startAt(summary);
    ofJobs.clear();
    unreadUpTo = tip.getSequence();
    List<String> keys = new ArrayList<>();
    Steps.forAll(
        prefixesFrom(tip),
        (prefix, done) ->
            witness.run(
                new Effect.ListKeys(prefix),
                listed -> {
                  keys.addAll(((Event.Listed) listed).keys());
                  done.run();
                }),
        () -> {
          copies =
              keys.stream()
                  .sorted()
                  .flatMap(key -> CatalogObjects.commitAt(key).stream())
                  .filter(copy -> copy.getSequence() > unreadUpTo)
                  .toList();
          Steps.<CommitId, Read>inOrder(
              copies,
              READ_AT_ONCE,
              (id, answer) -> readIfThere(id, copy -> answer.accept(new Read(id, copy))),
              (read, next) -> {
                link(read.id(), read.copy());
                next.run();
              },
              then);
        });
  }

  /** They cover all later copies, and at most a thousand earlier ones. */
  private static List<String> prefixesFrom(CommitId commit) {
    if (commit.getSequence() == 0) {
      return List.of(CatalogObjects.COPIES);
    }
    int first = CatalogObjects.COPIES.length();
    String own = thousandOf(commit.getSequence());
    List<String> prefixes = new ArrayList<>(List.of(own));
    for (int at = first + 1; at < own.length(); at++) {
      for (int digit = own.charAt(at) - '0' + 1; digit <= 9; digit++) {
        prefixes.add(own.substring(0, at) + digit);
      }
    }
    return prefixes;
  }

  private static String thousandOf(long sequence) {
    return CatalogObjects.copyKey(CommitId.newBuilder().setSequence(sequence).build())
        .substring(0, CatalogObjects.COPIES.length() + LISTED_DIGITS);
  }

  /** Visits each sound copy that the start has served, and holds a thousand names at a time. */
  void forEachEarlier(BiConsumer<CatalogCommit, Runnable> visit, Runnable then) {
    var eras = new Catalog(start).eras();
    List<String> prefixes =
        eras.stream()
            .flatMapToLong(
                era -> LongStream.rangeClosed(era.getFirst() / 1000, era.getLast() / 1000))
            .distinct()
            .mapToObj(thousands -> thousandOf(1000 * thousands))
            .toList();
    Predicate<CommitId> served =
        id -> eras.stream().anyMatch(era -> Spans.holds(era, id.getSequence()));
    Steps.inBatches(
        prefixes, 1, (one, next) -> forEachUnder(one.getFirst(), served, visit, next), then);
  }

  /** Calls back with the name of the first copy that the disk lacks in the era before the start. */
  void findEarlierGap(Consumer<Optional<String>> then) {
    findGapFrom(start.getEra() + 1, then);
  }

  private void findGapFrom(long first, Consumer<Optional<String>> then) {
    long last = Math.min(first / 1000 * 1000 + 999, start.getLast().getSequence());
    if (first > last) {
      then.accept(Optional.empty());
      return;
    }
    witness.run(
        new Effect.ListKeys(thousandOf(first)),
        listed -> {
          Set<Long> there =
              ((Event.Listed) listed)
                  .keys().stream()
                      .flatMap(key -> CatalogObjects.commitAt(key).stream())
                      .map(CommitId::getSequence)
                      .collect(Collectors.toSet());
          LongStream.rangeClosed(first, last)
              .filter(sequence -> !there.contains(sequence))
              .mapToObj(sequence -> CommitId.newBuilder().setSequence(sequence).setJob("*").build())
              .findFirst()
              .ifPresentOrElse(
                  gap -> then.accept(Optional.of(CatalogObjects.copyKey(gap))),
                  () -> findGapFrom(last + 1, then));
        });
  }

  private void forEachUnder(
      String prefix,
      Predicate<CommitId> wanted,
      BiConsumer<CatalogCommit, Runnable> visit,
      Runnable then) {
    BiConsumer<CommitId, Runnable> reading =
        (id, done) ->
            readIfThere(id, copy -> copy.ifPresentOrElse(sound -> visit.accept(sound, done), done));
    witness.run(
        new Effect.ListKeys(prefix),
        listed ->
            Steps.inBatches(
                ((Event.Listed) listed)
                    .keys().stream()
                        .flatMap(key -> CatalogObjects.commitAt(key).stream())
                        .filter(wanted)
                        .toList(),
                READ_AT_ONCE,
                (batch, next) -> Steps.forAll(batch, reading, next),
                then));
  }

  private void startAt(SavedCatalog catalog) {
    start = catalog;
    tip = catalog.getLast();
    links.clear();
    missing = null;
  }

  private void link(CommitId id, Optional<CatalogCommit> copy) {
    copy
        .map(CatalogObjects::summariesOf)
        .orElseGet(() -> List.of(CommitSummary.newBuilder().setId(id).build()))
        .stream()
        .filter(summary -> jobs.contains(Layout.founderOf(CatalogObjects.jobOf(summary))))
        .forEach(ofJobs::add);
    CommitId needed = copy.map(CatalogCommit::getPrevious).orElse(id);
    if (copy.isPresent() && copy.get().hasAfterLoss()) {
      startAt(copy.get().getAfterLoss());
    } else if (needed.getSequence() < id.getSequence()
        && (needed.equals(start.getLast()) || links.containsKey(needed))) {
      links.put(id, new Link(needed, Releases.areMadeBy(copy.orElseThrow())));
      tip = id;
    } else if (!needed.equals(lastRead)) {
      missing = needed;
    }
    lastRead = id;
  }

  /** Reads a copy of the chain again. If it has gone since, this try at accepting the loss ends. */
  void read(CommitId id, Consumer<CatalogCommit> then) {
    readIfThere(id, copy -> copy.ifPresentOrElse(then, witness::giveUp));
  }

  private void readIfThere(CommitId id, Consumer<Optional<CatalogCommit>> then) {
    get(CatalogObjects.copyKey(id), bytes -> then.accept(CatalogObjects.copy(id, bytes)));
  }

  private void get(String key, Consumer<ByteString> then) {
    witness.run(
        new Effect.Get(key, CatalogObjects.MOST_BYTES),
        got -> {
          ByteString bytes = ((Event.Got) got).bytes();
          tooNew = CatalogObjects.isOfNewerFormat(bytes) ? key : tooNew;
          then.accept(bytes);
        });
  }

  SavedCatalog start() {
    return start;
  }

  /** The commits after the start, in order. */
  List<CommitId> commits() {
    return List.copyOf(
        Stream.iterate(
                tip, links::containsKey, id -> Objects.requireNonNull(links.get(id)).previous())
            .toList()
            .reversed());
  }

  /** Whether a commit is no later than the start, or some chain leads from there to it. */
  boolean leadsTo(CommitId id) {
    return id.getSequence() <= start.getLast().getSequence() || links.containsKey(id);
  }

  /** Whether objects may have been deleted on account of a commit of the chain. */
  boolean releases(CommitId id) {
    return Objects.requireNonNull(links.get(id)).releases();
  }

  /** No copy up to this sequence was read. */
  long unreadUpTo() {
    return unreadUpTo;
  }

  /** What the copies that were read say of the jobs that the log has asked about. */
  Set<CommitSummary> ofJobs() {
    return ofJobs;
  }

  /** How many copies the disk has above a commit, on any chain or on none. */
  long copiesAbove(CommitId commit) {
    return copies.stream().filter(copy -> copy.getSequence() > commit.getSequence()).count();
  }

  long highest() {
    return copies.isEmpty() ? unreadUpTo : copies.getLast().getSequence();
  }

  Optional<String> missingCopy() {
    return Optional.ofNullable(missing).map(CatalogObjects::copyKey);
  }

  /** The key of an object that only a later release can read. */
  Optional<String> tooNew() {
    return Optional.ofNullable(tooNew);
  }
}
