package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogCommit;
import dev.mayfly.proto.CommitId;
import dev.mayfly.proto.Span;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Reads the copies on one disk from the newest back, and tells which of them lead to some commit.
 * Two histories number their commits alike, so it goes by the predecessor that each copy names. It
 * holds a thousand names at a time.
 */
public final class Ancestry {
  /** What a copy is to the commit from which the walk began. */
  public enum Standing {
    ANCESTOR,
    STRANGER,
    /** Its number has several copies, and the copy that would name one of them is lost. */
    UNKNOWN
  }

  /**
   * @param copy empty if it is missing or damaged. One such ancestor stands for a run of missing
   *     ones, and has {@link #ANY_JOB} if nothing names it
   */
  public record Commit(CommitId id, Optional<CatalogCommit> copy, Standing standing) {}

  static final String ANY_JOB = "*";

  private final EntryCopies.Storage storage;
  private final List<Span> eras;
  private final BiConsumer<List<Commit>, Runnable> visit;
  private final NavigableSet<String> thousands = new TreeSet<>();
  private CommitId expected;
  private long highest = Long.MAX_VALUE;

  /**
   * @param eras the numbers that the ancestors of {@code last} have
   * @param visit is given a few commits at a time, and ends the walk if it does not call back
   */
  public Ancestry(
      EntryCopies.Storage storage,
      List<Span> eras,
      CommitId last,
      BiConsumer<List<Commit>, Runnable> visit) {
    this.storage = storage;
    this.eras = eras;
    this.visit = visit;
    expected = last;
  }

  public void walk(Runnable then) {
    findThousands(
        () ->
            Steps.inTurn(
                List.copyOf(thousands.descendingSet()),
                this::walkUnder,
                () -> skipTo(0).ifPresentOrElse(gap -> visit.accept(List.of(gap), then), then)));
  }

  /** The same, without the copies above the commit from which it begins. */
  public void walkBelow(Runnable then) {
    highest = expected.getSequence();
    walk(then);
  }

  private void findThousands(Runnable then) {
    Steps.inPages(
        storage,
        new Effect.ListPage(CatalogObjects.COPIES, ""),
        (keys, next) -> {
          idsAmong(keys).forEach(id -> thousands.add(CopyChain.thousandOf(id.getSequence())));
          next.run();
        },
        then);
  }

  private List<CommitId> idsAmong(List<String> keys) {
    return keys.stream()
        .flatMap(key -> CatalogObjects.commitAt(key).stream())
        .filter(id -> id.getSequence() <= highest)
        .toList();
  }

  private void walkUnder(String prefix, Runnable then) {
    storage.run(
        new Effect.ListKeys(prefix),
        listed -> {
          List<CommitId> ids = idsAmong(((Event.Listed) listed).keys());
          Map<Long, List<CommitId>> byNumber =
              ids.stream().collect(Collectors.groupingBy(CommitId::getSequence));
          Steps.inBatches(
              List.copyOf(ids.reversed()),
              CopyChain.READ_AT_ONCE,
              (batch, next) ->
                  read(batch, id -> List.of(id).equals(byNumber.get(id.getSequence())), next),
              then);
        });
  }

  private void read(List<CommitId> ids, Predicate<CommitId> isAlone, Runnable then) {
    Map<CommitId, CatalogCommit> sound = new HashMap<>();
    Steps.forAll(
        ids,
        (id, done) ->
            new SpareCopies(storage)
                .read(
                    id,
                    bytes -> {
                      CatalogObjects.copy(id, bytes).ifPresent(copy -> sound.put(id, copy));
                      done.run();
                    }),
        () -> {
          List<Commit> commits = new ArrayList<>();
          for (CommitId id : ids) {
            skipTo(id.getSequence()).ifPresent(commits::add);
            commits.add(judge(id, Optional.ofNullable(sound.get(id)), isAlone.test(id)));
          }
          visit.accept(commits, then);
        });
  }

  private Optional<Commit> skipTo(long number) {
    if (expected.getSequence() <= number) {
      return Optional.empty();
    }
    Commit missing = new Commit(expected, Optional.empty(), Standing.ANCESTOR);
    expected = anyUpTo(number);
    return Optional.of(missing);
  }

  private Commit judge(CommitId id, Optional<CatalogCommit> copy, boolean alone) {
    long number = id.getSequence();
    boolean unnamed = number == expected.getSequence() && expected.getJob().equals(ANY_JOB);
    if (!id.equals(expected) && !(unnamed && alone)) {
      return new Commit(id, copy, unnamed ? Standing.UNKNOWN : Standing.STRANGER);
    }
    expected =
        copy.map(CatalogCommit::getPrevious)
            .filter(previous -> previous.getSequence() < number)
            .orElseGet(() -> anyUpTo(number - 1));
    return new Commit(id, copy, Standing.ANCESTOR);
  }

  private CommitId anyUpTo(long number) {
    long served =
        eras.stream()
            .filter(era -> era.getFirst() <= number)
            .mapToLong(era -> Math.min(era.getLast(), number))
            .max()
            .orElse(0);
    return CommitId.newBuilder().setSequence(served).setJob(ANY_JOB).build();
  }
}
