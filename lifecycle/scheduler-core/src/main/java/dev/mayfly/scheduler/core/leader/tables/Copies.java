package dev.mayfly.scheduler.core.leader.tables;

import com.google.protobuf.MessageLite;
import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CatalogStep;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.Rounds;
import dev.mayfly.scheduler.core.leader.history.SpareCopies;
import dev.mayfly.scheduler.core.leader.history.Steps;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.state.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How a cluster commits until it has raised its level to 7, after which {@link Rounds} and {@link
 * Filing} do. It copies sealed commits to the bucket in the log's order, marks their keys, and has
 * them served. All that are sealed during one round share the next.
 */
final class Copies {
  private final LeaderContext context;
  private final Chores chores;
  private final Vouching vouching;
  private @Nullable Round round;

  Copies(LeaderContext context, Chores chores, Vouching vouching) {
    this.context = context;
    this.chores = chores;
    this.vouching = vouching;
  }

  /** Starts a round, if one is needed and the last is over. */
  void advance() {
    if (context.state.level() < Rounds.FIRST_LEVEL
        && (round == null || !round.isCurrent())
        && !context.state.catalog().pending().isEmpty()) {
      round = new Round();
      round.start();
    }
  }

  private final class Round {
    private final Catalog catalog = context.state.catalog();
    private final List<CatalogCommit> commits = catalog.pending();
    private final BooleanSupplier unbroken = vouching.unbroken();
    private final List<String> keys = new ArrayList<>();

    /** An accepted loss replaces the catalog. */
    boolean isCurrent() {
      return equals(round)
          && context.state.level() < Rounds.FIRST_LEVEL
          && catalog.equals(context.state.catalog())
          && catalog.lastServed().getSequence()
              < commits.getLast().getSummary().getId().getSequence();
    }

    /**
     * With a marker after the seals, no log that lacks one of them can be trusted beside its copy.
     */
    void start() {
      vouching.mark(() -> copy(0));
    }

    private void copy(int index) {
      if (index == commits.size()) {
        List<CommitSummary> keyed =
            commits.stream()
                .flatMap(commit -> CatalogObjects.summariesOf(commit).stream())
                .filter(commit -> !commit.getKey().isEmpty())
                .toList();
        Steps.forAll(
            keyed,
            (commit, done) ->
                put(CatalogObjects.markKey(commit.getKey(), catalog.era()), commit, done),
            this::confirm);
      } else {
        CatalogCommit commit = commits.get(index);
        Steps.forAll(
            SpareCopies.keysOf(commit.getSummary().getId()),
            (key, done) -> put(key, commit, done),
            () -> copy(index + 1));
      }
    }

    private void confirm() {
      vouching.noteCopied(commits.getLast().getSummary().getId());
      vouching.markAhead(this::findAll, this::end);
    }

    private void put(String key, MessageLite content, Runnable then) {
      if (isCurrent()) {
        keys.add(key);
        chores.runForAll(
            new Effect.Put(key, CatalogObjects.encode(content)), this::isCurrent, _ -> then.run());
      }
    }

    /** No marker shows a disk that was there for one write alone, so each object is asked for. */
    private void findAll(Consumer<Boolean> then) {
      List<String> found = new ArrayList<>();
      Steps.forAll(
          keys,
          (key, done) ->
              chores.runForAll(
                  new Effect.FindKey(key),
                  this::isCurrent,
                  result -> {
                    found.addAll(((Event.Listed) result).keys());
                    done.run();
                  }),
          () -> then.accept(found.size() == keys.size()));
    }

    private void end(boolean found) {
      if (!isCurrent()) {
        return;
      }
      if (!found || !unbroken.getAsBoolean()) {
        round = null;
        advance();
        return;
      }
      for (CatalogCommit commit : commits) {
        context.propose(
            LogRecord.newBuilder()
                .setCatalog(
                    CatalogStep.newBuilder()
                        .setJob(commit.getSummary().getId().getJob())
                        .setPublish(true)));
      }
    }
  }
}
