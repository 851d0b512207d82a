package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.Span;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.Steps;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.state.Job;
import dev.mayfly.scheduler.core.state.catalog.Spans;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what a key has been spent on. Only a job that holds the key may trust that it was not.
 */
record SpentKeys(LeaderContext context, Chores chores, @Nullable Vouching vouching) {
  /** For those who hold no key, and so need no proof that a mark is absent. */
  SpentKeys(LeaderContext context, Chores chores) {
    this(context, chores, null);
  }

  /** What a statement under a key is. */
  sealed interface Standing {}

  record Unspent() implements Standing {}

  record Repeat(CommitSummary commit) implements Standing {}

  /** The analyst is whoever spent the key, or empty if that is not known. */
  record Refused(String reason, String analyst) implements Standing {}

  /** Marks are asked for by name, once for each era, since a listing may leave one out. */
  void find(CommitKey key, BooleanSupplier wanted, Consumer<Standing> then) {
    Optional<Job> remembered =
        context.state.jobs().stream()
            .filter(
                job -> job.state() == JobState.SUCCEEDED && job.commit().getKey().equals(key.key()))
            .findFirst();
    if (remembered.isPresent()) {
      then.accept(judge(key, remembered.get().commit()));
      return;
    }
    SortedMap<Long, Standing> found = new TreeMap<>();
    Steps.forAll(
        context.state.catalog().eras().stream().map(Span::getFirst).toList(),
        (era, done) ->
            findIn(
                era,
                key,
                wanted,
                standing -> {
                  if (!(standing instanceof Unspent)) {
                    found.put(era, standing);
                  }
                  done.run();
                }),
        () -> then.accept(found.isEmpty() ? new Unspent() : found.lastEntry().getValue()));
  }

  private void findIn(long era, CommitKey key, BooleanSupplier wanted, Consumer<Standing> then) {
    String mark = CatalogObjects.markKey(key.key(), era);
    Standing unknown =
        new Refused(
            "it is not known whether the key '%s' has committed, since its mark %s is damaged or is of no known commit"
                .formatted(key.key(), mark),
            "");
    Consumer<CommitSummary> verify =
        commit -> {
          if (wasGivenUp(era, commit)) {
            then.accept(new Unspent());
          } else {
            ask(
                CatalogObjects.copyKey(commit.getId()),
                wanted,
                () -> then.accept(judge(key, commit)),
                () -> then.accept(unknown));
          }
        };
    askVouchedDisk(
        mark,
        wanted,
        () ->
            chores.runForAll(
                new Effect.Get(mark, CatalogObjects.MARK_BYTES),
                wanted,
                got ->
                    CatalogObjects.mark(key.key(), ((Event.Got) got).bytes())
                        .ifPresentOrElse(verify, () -> then.accept(unknown))),
        () -> then.accept(new Unspent()));
  }

  /**
   * That a mark is absent counts only on a disk with the log's last marker. After any other, a new
   * marker shows when the right one is back.
   */
  private void askVouchedDisk(
      String mark, BooleanSupplier wanted, Runnable there, Runnable absent) {
    if (vouching == null) {
      ask(mark, wanted, there, absent);
      return;
    }
    new VouchedDisk(context.state.markers(), chores)
        .run(
            new Effect.FindKey(mark),
            wanted,
            found -> {
              if (found instanceof Event.Listed(List<String> keys)) {
                (keys.isEmpty() ? absent : there).run();
              } else {
                vouching.mark(() -> askVouchedDisk(mark, wanted, there, absent));
              }
            });
  }

  private void ask(String object, BooleanSupplier wanted, Runnable there, Runnable absent) {
    chores.runForAll(
        new Effect.FindKey(object),
        wanted,
        found -> (((Event.Listed) found).keys().isEmpty() ? absent : there).run());
  }

  private boolean wasGivenUp(long era, CommitSummary commit) {
    return era != context.state.catalog().era()
        && context.state.catalog().eras().stream()
            .noneMatch(
                span -> span.getFirst() == era && Spans.holds(span, commit.getId().getSequence()));
  }

  private Standing judge(CommitKey key, CommitSummary commit) {
    String spent = "the key '%s' was spent by job %s".formatted(key.key(), commit.getId().getJob());
    if (!commit.getStatementHash().equals(key.statementHash())) {
      return new Refused(
          spent + " on another statement" + CommitKeyStatus.ADVICE, commit.getAnalyst());
    }
    Set<String> gone = new HashSet<>();
    for (ReadSpec written : commit.getWrittenList()) {
      CatalogRecord table = context.state.catalog().served().byId(written.getId());
      if (table == null) {
        gone.add(written.getId());
      } else if (Spans.isUndone(table, written.getVersion())) {
        return new Refused(
            spent
                + ", whose table has since been rolled back or has lost files"
                + CommitKeyStatus.ADVICE,
            commit.getAnalyst());
      }
    }
    if (!gone.isEmpty()) {
      return new Refused(spent + CommitKeyStatus.tablesGone(gone.size()), commit.getAnalyst());
    }
    return new Repeat(commit);
  }
}
