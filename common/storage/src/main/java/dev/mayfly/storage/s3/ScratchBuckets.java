package dev.mayfly.storage.s3;

import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.ReadDeniedException;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's bucket together with its scratch buckets, each of which has request rates of its own.
 * An object's name says which one it belongs in. If that refuses it, fails or is gone, the object
 * goes to the cluster's bucket under the same key, and is looked for there. So a lost scratch
 * bucket shows as missing objects, which are made again. Listings and deletes are of the cluster's
 * bucket alone.
 */
public final class ScratchBuckets extends ForwardingStore {
  /** With S3's rates, so many serve the links of more workers than a cluster can have. */
  public static final int MOST = 99;

  private static final String OF_JOBS = "_mayfly/jobs/";
  private static final String MARK = "-s";

  /** A request there is given up after this, since the cluster's bucket can stand in. */
  static final Duration TRIED_FOR = Duration.ofSeconds(8);

  private static final Duration AVOIDED = Duration.ofMinutes(1);

  private final Duration patience;
  private final Map<Integer, Long> troubledAtNanos = new ConcurrentHashMap<>();

  public ScratchBuckets(ObjectStore own) {
    this(own, RetryLimits.DEFAULT.total().dividedBy(2));
  }

  /** An object that can't be read there for so long counts as lost. */
  public ScratchBuckets(ObjectStore own, Duration patience) {
    super(own);
    this.patience = patience;
  }

  /**
   * Checks that a cluster on this store can have so many.
   *
   * @throws IllegalArgumentException if it can't
   */
  public static void check(StorageSettings settings, int count) {
    if (count < 0 || count > MOST) {
      throw new IllegalArgumentException(
          "a cluster has 0 to " + MOST + " scratch buckets, not " + count);
    } else if (count > 0 && !settings.kind().isTrusted()) {
      throw new IllegalArgumentException(
          "MinIO serves no more requests in several buckets than in one, so scratch buckets need "
              + StoreKind.VARIABLE
              + " to be s3 or bundled");
    }
  }

  /** What to put before the extension in the name of an attempt's object, to send it there. */
  public static String markOf(int number) {
    return MARK + number;
  }

  /** The scratch bucket that a key belongs in, or zero. */
  public static int numberOf(String key) {
    int mark = key.indexOf(MARK, key.lastIndexOf('/'));
    if (mark < 0 || !key.startsWith(OF_JOBS)) {
      return 0;
    }
    int number = 0;
    for (int at = mark + MARK.length(); at < key.length() && number <= MOST; at++) {
      char next = key.charAt(at);
      if (next < '0' || next > '9') {
        return next == '.' ? number : 0;
      }
      number = 10 * number + next - '0';
    }
    return 0;
  }

  /** Whether a failure is about the bucket, and not about the caller's key or the moment. */
  public static boolean isGoneOrShut(IOException failure) {
    return failure instanceof S3Exception answer
        && (answer.is("NoSuchBucket")
            || answer.isDenial()
            || answer.is("AllAccessDisabled")
            || answer.status() / 100 == 3);
  }

  private interface Call<T> {
    T on(ObjectStore store) throws IOException;
  }

  /** Whether a failure is no answer about the bucket or the object, as when all tries failed. */
  private static boolean isTrouble(IOException failure) {
    return !(failure instanceof NoSuchObjectException
        || failure instanceof ReadDeniedException
        || failure instanceof S3Exception);
  }

  private boolean isAvoided(int number) {
    Long since = troubledAtNanos.get(number);
    return since != null && System.nanoTime() - since < AVOIDED.toNanos();
  }

  /** Throws a failure that the cluster's bucket could not make up for. */
  private void note(int number, IOException failure) throws IOException {
    if (failure instanceof ObjectChangedException || Thread.currentThread().isInterrupted()) {
      throw failure;
    } else if (isTrouble(failure)) {
      troubledAtNanos.put(number, System.nanoTime());
    }
  }

  private <T> T write(String key, Call<T> call) throws IOException {
    int number = numberOf(key);
    if (number > 0 && !isAvoided(number)) {
      try {
        return call.on(behind.scratch(number));
      } catch (IOException e) {
        note(number, e);
      }
    }
    return call.on(behind);
  }

  /**
   * Asks both buckets in turn while the scratch bucket is in trouble, which may be only its rate.
   * The object counts as lost once that has lasted, and the cluster's bucket answers without it.
   */
  private <T> T find(String key, Call<T> call) throws IOException {
    int number = numberOf(key);
    if (number == 0) {
      return call.on(behind);
    }
    long beganNanos = System.nanoTime();
    for (boolean skips = isAvoided(number); ; skips = false) {
      boolean mayBeThere = true;
      try {
        if (!skips) {
          return call.on(behind.scratch(number));
        }
      } catch (IOException e) {
        note(number, e);
        mayBeThere = isTrouble(e) && System.nanoTime() - beganNanos < patience.toNanos();
      }
      try {
        return call.on(behind);
      } catch (NoSuchObjectException missing) {
        if (!mayBeThere) {
          throw missing;
        }
      }
    }
  }

  @Override
  public String put(String key, byte[] bytes) throws IOException {
    return write(key, store -> store.put(key, bytes));
  }

  @Override
  public Upload upload(String key) throws IOException {
    return numberOf(key) == 0 ? behind.upload(key) : write(key, store -> begun(store.upload(key)));
  }

  private static Upload begun(Upload upload) throws IOException {
    upload.begin();
    return upload;
  }

  @Override
  public InputStream read(String key, long offset, long length, @Nullable String etag)
      throws IOException {
    return find(key, store -> store.read(key, offset, length, etag));
  }

  @Override
  public InputStream readUnchecked(String key, long offset, long length, @Nullable String etag)
      throws IOException {
    return find(key, store -> store.readUnchecked(key, offset, length, etag));
  }

  @Override
  public Optional<ObjectInfo> head(String key) throws IOException {
    try {
      return Optional.of(
          find(key, store -> store.head(key).orElseThrow(() -> new NoSuchObjectException(key))));
    } catch (NoSuchObjectException missing) {
      return Optional.empty();
    }
  }

  @Override
  public OptionalLong checksumOnDisk(String key, long size) throws IOException {
    try {
      return find(
          key,
          store -> {
            OptionalLong found = store.checksumOnDisk(key, size);
            if (found.orElse(0) == UNREADABLE) {
              throw new NoSuchObjectException(key);
            }
            return found;
          });
    } catch (NoSuchObjectException missing) {
      return OptionalLong.of(UNREADABLE);
    }
  }
}
