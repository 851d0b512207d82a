package dev.mayfly.storage.s3;

import dev.mayfly.storage.http.Race;
import dev.mayfly.storage.http.Watchdog;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Asks the store what became of a large write whose reply is late. Silence can't tell a full store
 * from a lost request or a lost reply, and sending the bytes again is right only for the second.
 * MinIO holds a question about an object for as long as it is writing it, so a write that it has
 * begun is never taken for lost. It runs on a thread of its own, while the writer awaits the reply.
 */
final class LateWrite {
  /** A body up to this size costs the store about as much as a question does. */
  static final int SMALL_BYTES = 128 << 10;

  /** The first question comes at most this long after a reply is late. */
  static final long FIRST_QUESTION_MILLIS = 1_000;

  /**
   * How to find out whether the store has a write's bytes.
   *
   * @param isStored judges a successful answer to the question
   */
  record Inquiry(S3Request question, Predicate<S3Transport.Answer> isStored) {
    Inquiry {
      question.isSentOnce = true;
    }
  }

  /** Sends a question to the store, once. */
  interface Asker {
    S3Transport.Answer ask(S3Request question) throws IOException;
  }

  private enum Fate {
    STORED,
    ABSENT,
    UNKNOWN
  }

  private final S3Request write;
  private final Inquiry inquiry;
  private final Race race;
  private final Asker asker;
  private final BooleanSupplier repeat;
  private final int stallMillis;
  private final AtomicBoolean begun = new AtomicBoolean();

  /** {@code repeat} sends the bytes again, and returns false if it may not. */
  LateWrite(
      S3Request write,
      Inquiry inquiry,
      Race race,
      Asker asker,
      BooleanSupplier repeat,
      int stallMillis) {
    this.repeat = repeat;
    this.write = write;
    this.inquiry = inquiry;
    this.race = race;
    this.asker = asker;
    this.stallMillis = stallMillis;
  }

  /**
   * Starts to ask, unless it has already.
   *
   * @param arrivedNanos from when a write that is absent counts as lost
   */
  void begin(long arrivedNanos) {
    if (!begun.getAndSet(true)) {
      Watchdog.start("storage-inquiry", () -> follow(arrivedNanos));
    }
  }

  /** Asks less and less often, until the write is settled or has a copy. */
  private void follow(long arrivedNanos) {
    for (long pauseMillis = FIRST_QUESTION_MILLIS; ; pauseMillis *= 2) {
      long earlyNanos = arrivedNanos - System.nanoTime();
      Fate fate = ask();
      if (fate == Fate.STORED
          || (fate == Fate.ABSENT && earlyNanos <= 0 && repeat.getAsBoolean())) {
        return;
      }
      long untilArrivedMillis = earlyNanos > 0 ? earlyNanos / 1_000_000 + 1 : pauseMillis;
      if (race.endsWithin(Math.min(pauseMillis, untilArrivedMillis))) {
        return;
      }
    }
  }

  private Fate ask() {
    S3Transport.Answer answer;
    try {
      answer = asker.ask(inquiry.question());
    } catch (S3Exception refusal) {
      return refusal.isPassing() ? Fate.UNKNOWN : Fate.ABSENT;
    } catch (IOException unanswered) {
      return Fate.UNKNOWN;
    }
    if (!inquiry.isStored().test(answer)) {
      return Fate.ABSENT;
    }
    if (write.createsOnly()) {
      race.finish(answer.reply());
    } else if (!race.endsWithin(stallMillis)) {
      // MinIO may list a part that too few disks have yet, so only a reply can vouch for it.
      race.stall();
    }
    return Fate.STORED;
  }
}
