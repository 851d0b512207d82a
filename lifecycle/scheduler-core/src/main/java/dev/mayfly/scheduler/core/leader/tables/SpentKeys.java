package dev.mayfly.scheduler.core.leader.tables;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.ReadSpec;
import dev.mayfly.proto.Span;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.leader.history.Steps;
import dev.mayfly.scheduler.core.leader.history.Vouching;
import dev.mayfly.scheduler.core.state.catalog.Spans;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds out what a key has been spent on. Only a job that holds the key may trust that it was not.
 */
record SpentKeys(
    LeaderContext context, Chores chores, LoggedKeys logged, @Nullable Vouching vouching) {
  /**
   * No store ties a read to a witness, so a mark that was just found can read as missing on another
   * disk. It is called damaged only after so many reads, each with a new marker before it.
   */
  private static final int MOST_READS = 8;

  /** For those who hold no key, and so need no proof that a mark is absent. */
  SpentKeys(LeaderContext context, Chores chores, LoggedKeys logged) {
    this(context, chores, logged, null);
  }

  /** What a statement under a key is. */
  sealed interface Standing {}

  /** Strangers have spent it this many times. */
  record Unspent(int turn) implements Standing {
    Unspent() {
      this(0);
    }
  }

  record Repeat(CommitSummary commit) implements Standing {}

  /** The analyst is whoever spent the key, or empty if that is not known. */
  record Refused(String reason, String analyst) implements Standing {}

  /** One turn of a key, which is spent unless both are null. */
  private record Mark(@Nullable CommitSummary commit, @Nullable Refused doubt) {
    static final Mark NONE = new Mark(null, null);
  }

  /**
   * Goes through the commits under a key, of which there is at most one for each user.
   *
   * @param binds whether the commit of a user who is not trusted counts for this statement
   */
  void find(
      CommitKey key,
      Predicate<CommitSummary> binds,
      BooleanSupplier wanted,
      Consumer<Standing> then) {
    findFrom(0, key, binds, wanted, then);
  }

  private void findFrom(
      int turn,
      CommitKey key,
      Predicate<CommitSummary> binds,
      BooleanSupplier wanted,
      Consumer<Standing> then) {
    findMark(
        key,
        turn,
        wanted,
        mark -> {
          CommitSummary commit = mark.commit();
          if (commit == null) {
            then.accept(Objects.requireNonNullElse(mark.doubt(), new Unspent(turn)));
          } else if (commit.getUntrusted() && !binds.test(commit)) {
            findFrom(turn + 1, key, binds, wanted, then);
          } else if (commit.getUntrusted()
              && !commit.getStatementHash().equals(key.statementHash())) {
            // Its user may have been a stranger when this statement committed.
            findFrom(
                turn + 1,
                key,
                binds,
                wanted,
                later -> then.accept(later instanceof Unspent ? judge(key, commit) : later));
          } else {
            then.accept(judge(key, commit));
          }
        });
  }

  /** Marks are asked for by name, once for each era, since a listing may leave one out. */
  private void findMark(CommitKey key, int turn, BooleanSupplier wanted, Consumer<Mark> then) {
    String spelling = CatalogObjects.keyAtTurn(key.key(), turn);
    Optional<CommitSummary> known = logged.find(spelling);
    if (known.isPresent()) {
      then.accept(new Mark(known.get(), null));
      return;
    }
    SortedMap<Long, Mark> found = new TreeMap<>();
    Steps.forAll(
        context.state.catalog().eras().stream().map(Span::getFirst).toList(),
        (era, done) ->
            findIn(
                era,
                key,
                spelling,
                wanted,
                MOST_READS,
                mark -> {
                  if (!mark.equals(Mark.NONE)) {
                    found.put(era, mark);
                  }
                  done.run();
                }),
        () -> then.accept(found.isEmpty() ? Mark.NONE : found.lastEntry().getValue()));
  }

  private void findIn(
      long era,
      CommitKey key,
      String spelling,
      BooleanSupplier wanted,
      int reads,
      Consumer<Mark> then) {
    String mark = CatalogObjects.markKey(spelling, era);
    Mark unknown =
        new Mark(
            null,
            new Refused(
                "it is not known whether the key '%s' has committed, since its mark %s is damaged or is of no known commit"
                    .formatted(key.key(), mark),
                ""));
    Consumer<CommitSummary> verify =
        commit -> {
          if (wasGivenUp(era, commit)) {
            then.accept(Mark.NONE);
          } else {
            askVouchedDisk(
                CatalogObjects.copyKey(commit.getId()),
                wanted,
                () -> then.accept(new Mark(commit, null)),
                () -> then.accept(unknown));
          }
        };
    Runnable unread =
        () -> {
          if (vouching == null || reads == 1) {
            then.accept(unknown);
          } else {
            vouching.mark(() -> findIn(era, key, spelling, wanted, reads - 1, then));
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
                    CatalogObjects.mark(spelling, ((Event.Got) got).bytes())
                        .ifPresentOrElse(verify, unread)),
        () -> then.accept(Mark.NONE));
  }

  /**
   * That an object is absent counts only on a disk with the log's last marker. After any other, a
   * new marker shows when the right one is back.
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
    String spent = "the key '%s' was spent by job %s".formatted(key.key(), Spans.jobOf(commit));
    if (!commit.getStatementHash().equals(key.statementHash())) {
      return new Refused(
          spent + " on another statement" + CommitKeyStatus.ADVICE, commit.getAnalyst());
    }
    Set<String> gone = new HashSet<>();
    for (ReadSpec written : commit.getWrittenList()) {
      CatalogRecord table = context.state.catalog().served().byId(written.getId());
      if (table == null) {
        gone.add(written.getId());
      } else if (Spans.isUndone(table, written.getVersion(), commit)) {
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
