package dev.mayfly.client.bucket;

import dev.mayfly.client.LeaderChecks;
import dev.mayfly.client.Parallel;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.List;

/**
 * A leader's word that the bucket was current. Storage can come back on an old disk and leave it
 * again, so what a client does counts only if the stamp that it took before still stands after.
 */
public final class Stamp {
  /** Each further reading means that the bucket was in doubt once more. */
  public static final int MOST_READINGS = 4;

  private final LeaderChecks referee;
  private final String value;

  private Stamp(LeaderChecks referee, String value) {
    this.referee = referee;
    this.value = value;
  }

  /** It is refused while the log or the bucket has lost history. */
  public static Stamp take(LeaderChecks referee) throws IOException {
    return new Stamp(referee, referee.stamp());
  }

  /** Reads the bucket until a reading counts. A loss also explains a reading that failed. */
  public static <T> T reading(LeaderChecks referee, Parallel.Call<T> read) throws IOException {
    for (int readings = 0; readings < MOST_READINGS; readings++) {
      Stamp stamp = take(referee);
      HeldResult<T> attempt = HeldResult.of(read);
      if (stamp.stands()) {
        return attempt.get();
      }
    }
    throw doubted();
  }

  /** Returns or throws what some work gave, unless this stamp has fallen by its end. */
  public <T> T vouchFor(Parallel.Call<T> work) throws IOException {
    HeldResult<T> attempt = HeldResult.of(work);
    require();
    return attempt.get();
  }

  public boolean stands() throws IOException {
    return referee.stamp().equals(value);
  }

  /** Fails unless all that was read and written since this was taken counts. */
  public void require() throws IOException {
    if (!stands()) {
      throw doubted();
    }
  }

  /** The same, and from now on a bucket without those writes would be noticed. */
  public void mark() throws IOException {
    if (!referee.markBucket().equals(value)) {
      throw doubted();
    }
  }

  /** A store in which no try of a delete is sent unless this stamp still stands. */
  public ObjectStore guard(ObjectStore store) {
    return new ForwardingStore(store) {
      @Override
      public void delete(List<String> keys) throws IOException {
        var _ = behind.deleteCleanly(keys, Stamp.this::require);
      }

      @Override
      public boolean deleteAgain(List<String> keys, Gate gate) throws IOException {
        return behind.deleteAgain(
            keys,
            () -> {
              require();
              gate.pass();
            });
      }
    };
  }

  public static IOException doubted() {
    return new IOException(
        "the bucket or the schedulers' log went back in time while this command ran; run it again");
  }
}
