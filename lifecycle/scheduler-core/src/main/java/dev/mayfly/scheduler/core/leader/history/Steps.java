package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import java.util.Iterator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Joins steps that call back. */
public final class Steps {
  private Steps() {}

  /** Starts a step for each subject, and goes on when all have called back. */
  public static <T> void forAll(List<T> subjects, BiConsumer<T, Runnable> step, Runnable then) {
    int[] left = {subjects.size() + 1};
    Runnable done =
        () -> {
          if (--left[0] == 0) {
            then.run();
          }
        };
    subjects.forEach(subject -> step.accept(subject, done));
    done.run();
  }

  /** Like {@link #forAll}, with at most so many steps under way. */
  public static <T> void atMost(
      int most, List<T> subjects, BiConsumer<T, Runnable> step, Runnable then) {
    Iterator<T> rest = subjects.iterator();
    forAll(
        subjects.subList(0, Math.min(most, subjects.size())),
        (_, done) -> takeEach(rest, step, done),
        then);
  }

  private static <T> void takeEach(Iterator<T> rest, BiConsumer<T, Runnable> step, Runnable then) {
    if (rest.hasNext()) {
      step.accept(rest.next(), () -> takeEach(rest, step, then));
    } else {
      then.run();
    }
  }

  /** Gives a step one subject after the other. */
  public static <T> void inTurn(List<T> subjects, BiConsumer<T, Runnable> step, Runnable then) {
    inBatches(subjects, 1, (one, next) -> step.accept(one.getFirst(), next), then);
  }

  /** Asks about some subjects at a time, and passes on the answers in order. */
  static <T, A> void inOrder(
      List<T> subjects,
      int size,
      BiConsumer<T, Consumer<A>> ask,
      BiConsumer<A, Runnable> take,
      Runnable then) {
    inBatches(
        subjects,
        size,
        (batch, next) -> {
          SortedMap<Integer, A> answers = new TreeMap<>();
          forAll(
              IntStream.range(0, batch.size()).boxed().toList(),
              (index, done) ->
                  ask.accept(
                      batch.get(index),
                      answer -> {
                        answers.put(index, answer);
                        done.run();
                      }),
              () -> inTurn(List.copyOf(answers.values()), take, next));
        },
        then);
  }

  /** Gives a step some subjects at a time, and goes on when it has called back for the last. */
  public static <T> void inBatches(
      List<T> subjects, int size, BiConsumer<List<T>, Runnable> step, Runnable then) {
    if (subjects.isEmpty()) {
      then.run();
      return;
    }
    int now = Math.min(subjects.size(), size);
    step.accept(
        subjects.subList(0, now),
        () -> inBatches(subjects.subList(now, subjects.size()), size, step, then));
  }

  /** Gives a step each page of a listing. */
  static void inPages(
      EntryCopies.Storage storage,
      Effect.ListPage page,
      BiConsumer<List<String>, Runnable> step,
      Runnable then) {
    storage.run(
        page,
        listed -> {
          List<String> keys = ((Event.Listed) listed).keys();
          step.accept(
              keys,
              keys.size() < Effect.ListPage.KEYS
                  ? then
                  : () ->
                      inPages(
                          storage, new Effect.ListPage(page.prefix(), keys.getLast()), step, then));
        });
  }
}
