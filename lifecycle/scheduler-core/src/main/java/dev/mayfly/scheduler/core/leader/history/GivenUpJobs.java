package dev.mayfly.scheduler.core.leader.history;

import com.google.protobuf.ByteString;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.bucket.Receipts;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * The jobs that accepted losses have given up on one disk. Under a newer version they would look
 * like jobs that were pruned. The disk keeps the list, since the log may go back too, and another
 * disk may still have their results.
 */
final class GivenUpJobs {
  /** Twice as many as a log or a bucket can remember otherwise. */
  private static final int MOST = 2 * Receipts.MOST;

  private static final int LONGEST_BYTES = 16 << 20;
  private static final int DIGITS = 12;
  private static final Pattern KEY =
      Pattern.compile(Pattern.quote(Layout.GIVEN_UP) + "\\d{" + DIGITS + "}-\\w+");

  private final DiskWitness witness;

  /** The stored lists. Each replaces those before it. */
  private final List<String> keys;

  private final SequencedSet<String> jobs;
  private boolean changed;

  private GivenUpJobs(DiskWitness witness, List<String> keys, ByteString last) {
    this.witness = witness;
    this.keys = keys;
    jobs = new LinkedHashSet<>(last.toStringUtf8().lines().limit(MOST).toList());
  }

  static void read(DiskWitness witness, Consumer<GivenUpJobs> then) {
    witness.run(
        new Effect.ListKeys(Layout.GIVEN_UP),
        listed -> {
          List<String> keys =
              ((Event.Listed) listed).keys().stream().filter(KEY.asMatchPredicate()).toList();
          if (keys.isEmpty()) {
            then.accept(new GivenUpJobs(witness, keys, ByteString.EMPTY));
          } else {
            witness.run(
                new Effect.Get(keys.getLast(), LONGEST_BYTES),
                got -> then.accept(new GivenUpJobs(witness, keys, ((Event.Got) got).bytes())));
          }
        });
  }

  boolean has(String job) {
    return jobs.contains(job);
  }

  void add(Collection<String> lost) {
    changed |= jobs.addAll(lost);
    while (jobs.size() > MOST) {
      jobs.removeFirst();
    }
  }

  void remove(String job) {
    changed |= jobs.remove(job);
  }

  /** Stores the list under a number of at least {@code floor}, which no earlier try has used. */
  void write(long floor, long nonce, Runnable then) {
    if (!changed) {
      then.run();
      return;
    }
    long last =
        keys.isEmpty()
            ? 0
            : Long.parseLong(
                keys.getLast().substring(Layout.GIVEN_UP.length()).substring(0, DIGITS));
    String key =
        String.format(Locale.ROOT, "%s%012d-%x", Layout.GIVEN_UP, Math.max(floor, last + 1), nonce);
    witness.run(
        new Effect.Put(key, ByteString.copyFromUtf8(String.join("\n", jobs))),
        _ -> witness.run(new Effect.Delete(keys), _ -> then.run()));
  }
}
