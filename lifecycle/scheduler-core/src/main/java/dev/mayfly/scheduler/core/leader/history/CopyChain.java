package dev.mayfly.scheduler.core.leader.history;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.SavedCatalog;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.catalog.Releases;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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

  private record Link(CommitId previous, boolean releases, long atMs) {}

  private final DiskWitness witness;
  private final CommitId logged;
  private final FailedMoves moves;

  /** For each copy from which a chain leads back to the start. */
  private final Map<CommitId, Link> links = new HashMap<>();

  private SavedCatalog start = SavedCatalog.getDefaultInstance();
  private long unreadUpTo;
  private Set<CommitId> strays = Set.of();
  private long summarized;
  private List<CommitId> copies = List.of();
  private CommitId tip = CommitId.getDefaultInstance();
  private @Nullable CommitId lastRead;

  /** The copy that the latest break in a chain lacks. */
  private @Nullable CommitId missing;

  private @Nullable String tooNew;

  /**
   * @param logged the log's last commit, which wins over another of its number
   */
  CopyChain(DiskWitness witness, CommitId logged, FailedMoves moves) {
    this.moves = moves;
    this.witness = witness;
    this.logged = logged;
  }

  /** It leaves out the copies of some commits. */
  void find(Set<CommitId> leftOut, Runnable then) {
    strays = leftOut;
    witness.run(
        new Effect.ListKeys(CatalogObjects.SUMMARIES),
        listed -> {
          NavigableMap<Long, String> summaries =
              CatalogObjects.summariesAmong(((Event.Listed) listed).keys());
          Map.Entry<Long, String> newest = summaries.pollLastEntry();
          summarized = newest == null ? 0 : newest.getKey();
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

  /** A copy that is missing up to the newest summary costs nothing. */
  private void bridge(Map.@Nullable Entry<Long, String> newest, Runnable then) {
    if (newest != null && tip.getSequence() < newest.getKey()) {
      startFrom(newest, then, then);
    } else {
      then.run();
    }
  }

  private void startFrom(Map.Entry<Long, String> summary, Runnable then, Runnable ifDamaged) {
    witness.run(
        new Effect.Get(summary.getValue(), CatalogObjects.MOST_BYTES),
        got -> {
          ByteString bytes = ((Event.Got) got).bytes();
          noteFormat(summary.getValue(), bytes);
          CatalogObjects.summary(summary.getKey(), bytes)
              .ifPresentOrElse(catalog -> follow(catalog, then), ifDamaged);
        });
  }

  private void follow(SavedCatalog summary, Runnable then) {
    startAt(summary);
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
                  .filter(copy -> copy.getSequence() > unreadUpTo && !strays.contains(copy))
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

  static String thousandOf(long sequence) {
    return CatalogObjects.copyKey(CommitId.newBuilder().setSequence(sequence).build())
        .substring(0, CatalogObjects.COPIES.length() + LISTED_DIGITS);
  }

  private void startAt(SavedCatalog catalog) {
    start = catalog;
    tip = catalog.getLast();
    links.clear();
    missing = null;
  }

  private void link(CommitId id, Optional<CatalogCommit> copy) {
    CommitId needed = copy.map(CatalogCommit::getPrevious).orElse(id);
    copy.ifPresent(moves::see);
    if (copy.isPresent() && copy.get().hasAfterLoss()) {
      if (moves.counts(copy.get(), copies)) {
        startAt(copy.get().getAfterLoss());
      }
    } else if (needed.getSequence() < id.getSequence()
        && (needed.equals(start.getLast()) || links.containsKey(needed))) {
      Link link =
          new Link(
              needed, Releases.areMadeBy(copy.orElseThrow()), copy.get().getSummary().getAtMs());
      links.put(id, link);
      // Of two histories, the one that went on after a restore has the later commit.
      if (id.getSequence() > tip.getSequence()
          || id.equals(logged)
          || (!tip.equals(logged) && link.atMs() > links.getOrDefault(tip, link).atMs())) {
        tip = id;
      }
    } else if (!needed.equals(lastRead)) {
      missing = needed;
    }
    lastRead = id;
  }

  /** Reads a copy of the chain again. If it has gone since, this try at accepting the loss ends. */
  void read(CommitId id, Consumer<CatalogCommit> then) {
    readIfThere(id, copy -> copy.ifPresentOrElse(then, witness::giveUp));
  }

  void readIfThere(CommitId id, Consumer<Optional<CatalogCommit>> then) {
    new SpareCopies(witness::run)
        .read(
            id,
            bytes -> {
              noteFormat(CatalogObjects.copyKey(id), bytes);
              then.accept(CatalogObjects.copy(id, bytes));
            });
  }

  void noteFormat(String key, ByteString bytes) {
    tooNew = CatalogObjects.isOfNewerFormat(bytes) ? key : tooNew;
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

  /** Another commit with which the chain could end just as well. */
  Optional<CommitId> rival() {
    return copies.stream()
        .filter(copy -> copy.getSequence() == tip.getSequence() && links.containsKey(copy))
        .filter(copy -> !copy.equals(tip) && !tip.equals(logged))
        .findFirst();
  }

  /** Whether objects may have been deleted on account of a commit of the chain. */
  boolean releases(CommitId id) {
    return Objects.requireNonNull(links.get(id)).releases();
  }

  /** The copies that the disk has above a commit, on any chain or on none, oldest first. */
  List<CommitId> copiesAbove(CommitId commit) {
    return copies.stream()
        .filter(copy -> copy.getSequence() > commit.getSequence() && !moves.isPassedOver(copy))
        .toList();
  }

  /** The highest number that a summary has. */
  long summarized() {
    return summarized;
  }

  /** The highest number that a copy or a summary has. */
  long highest() {
    return Math.max(summarized, copies.isEmpty() ? unreadUpTo : copies.getLast().getSequence());
  }

  Optional<String> missingCopy() {
    return Optional.ofNullable(missing).map(CatalogObjects::copyKey);
  }

  /** The key of an object that only a later release can read. */
  Optional<String> tooNew() {
    return Optional.ofNullable(tooNew);
  }
}
