package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CommitSummary;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Brings the marks of keys into line with the commits that a rebuild keeps. */
final class MarkSurvey {
  private final DiskWitness witness;
  private final Catalog rebuilt;

  /** The marks of commits that lost their numbers to others, and would pass for those. */
  private final Map<String, CommitSummary> misleading = new LinkedHashMap<>();

  private long oldestUnmarked = Long.MAX_VALUE;
  private long soundInLastEra;
  private long listedInLastEra;

  MarkSurvey(DiskWitness witness, Catalog rebuilt) {
    this.witness = witness;
    this.rebuilt = rebuilt;
  }

  /** Compares the marks of some commits with their copies. It changes nothing. */
  void check(Ancestry.Commit commit, Runnable then) {
    long number = commit.id().getSequence();
    forEachKey(
        commit,
        (summary, done) ->
            isMarked(
                summary,
                marked -> {
                  if (commit.standing() == Ancestry.Standing.STRANGER && marked) {
                    misleading.put(keyOf(summary), summary);
                  } else if (commit.standing() == Ancestry.Standing.ANCESTOR && !marked) {
                    oldestUnmarked = Math.min(oldestUnmarked, number);
                  } else if (marked && number >= rebuilt.era()) {
                    soundInLastEra++;
                  }
                  done.run();
                }),
        then);
  }

  private void forEachKey(
      Ancestry.Commit commit, BiConsumer<CommitSummary, Runnable> step, Runnable then) {
    Steps.forAll(
        commit.copy().stream()
            .filter(_ -> rebuilt.eraOf(commit.id().getSequence()).isPresent())
            .flatMap(copy -> CatalogObjects.summariesOf(copy).stream())
            .filter(summary -> !summary.getKey().isEmpty() && summary.getId().equals(commit.id()))
            .toList(),
        step,
        then);
  }

  private String keyOf(CommitSummary commit) {
    return CatalogObjects.markKey(
        commit.getKey(), rebuilt.eraOf(commit.getId().getSequence()).orElseThrow());
  }

  private void isMarked(CommitSummary commit, Consumer<Boolean> then) {
    read(keyOf(commit), mark -> then.accept(mark.equals(Optional.of(commit))));
  }

  private void read(String key, Consumer<Optional<CommitSummary>> then) {
    witness.run(
        new Effect.Get(key, CatalogObjects.MARK_BYTES),
        got -> then.accept(CatalogObjects.anyMark(((Event.Got) got).bytes())));
  }

  /**
   * Shows each commit after the rebuilt catalog that some mark names. Call it after {@link #check},
   * since it reads the marks only if there are more than the copies account for.
   */
  void findLater(Consumer<CommitSummary> later, Runnable then) {
    inLastEra(
        (keys, next) -> {
          listedInLastEra += keys.size();
          next.run();
        },
        () -> {
          if (listedInLastEra > soundInLastEra) {
            inLastEra((keys, next) -> showLater(keys, later, next), then);
          } else {
            then.run();
          }
        });
  }

  private void inLastEra(BiConsumer<List<String>, Runnable> step, Runnable then) {
    Steps.inPages(
        witness::run,
        new Effect.ListPage(CatalogObjects.MARKS, ""),
        (keys, next) ->
            step.accept(
                keys.stream()
                    .filter(key -> CatalogObjects.eraOfMark(key) >= rebuilt.era())
                    .toList(),
                next),
        then);
  }

  private void showLater(List<String> keys, Consumer<CommitSummary> later, Runnable then) {
    BiConsumer<String, Runnable> note =
        (key, done) ->
            read(
                key,
                mark -> {
                  mark.filter(
                          commit ->
                              commit.getId().getSequence() > rebuilt.lastServed().getSequence())
                      .ifPresent(later);
                  done.run();
                });
    Steps.inBatches(
        keys, CopyChain.READ_AT_ONCE, (batch, next) -> Steps.forAll(batch, note, next), then);
  }

  /** Writes those that are missing or damaged, and then deletes those that still mislead. */
  void mend(Runnable then) {
    Runnable tidy = () -> Steps.inTurn(List.copyOf(misleading.values()), this::unmark, then);
    if (oldestUnmarked == Long.MAX_VALUE) {
      tidy.run();
      return;
    }
    BiConsumer<Ancestry.Commit, Runnable> visit =
        (commit, next) -> {
          if (commit.standing() == Ancestry.Standing.ANCESTOR) {
            forEachKey(commit, this::mark, next);
          } else {
            next.run();
          }
        };
    new Ancestry(
            witness::run,
            rebuilt.eras(),
            rebuilt.lastServed(),
            (commits, next) ->
                Steps.forAll(
                    commits,
                    visit,
                    commits.getLast().id().getSequence() < oldestUnmarked ? tidy : next))
        .walk(tidy);
  }

  private void mark(CommitSummary commit, Runnable then) {
    witness.run(new Effect.Put(keyOf(commit), CatalogObjects.encode(commit)), _ -> then.run());
  }

  private void unmark(CommitSummary commit, Runnable then) {
    isMarked(
        commit,
        marked -> {
          if (marked) {
            witness.run(new Effect.Delete(List.of(keyOf(commit))), _ -> then.run());
          } else {
            then.run();
          }
        });
  }
}
