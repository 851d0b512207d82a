package dev.mayfly.storage.s3;

import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.ReadDeniedException;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's bucket together with its scratch buckets, each of which has request rates of its own.
 * An object's name says which one it belongs in. If that refuses it, or is gone, the object goes to
 * the cluster's bucket under the same key, and is looked for there. So a lost scratch bucket shows
 * as missing objects, which are made again. Listings and deletes are of the cluster's bucket alone.
 */
public final class ScratchBuckets extends ForwardingStore {
  /** With S3's rates, so many serve the links of more workers than a cluster can have. */
  public static final int MOST = 99;

  private static final String OF_JOBS = "_mayfly/jobs/";
  private static final String MARK = "-s";

  public ScratchBuckets(ObjectStore own) {
    super(own);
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

  /** Whether a failure says that the bucket is gone or shut, or lacks the object. */
  private static boolean rulesOut(IOException failure) {
    return failure instanceof NoSuchObjectException
        || failure instanceof ReadDeniedException
        || (failure instanceof S3Exception answer && !answer.isPassing());
  }

  private interface Call<T> {
    /** Returns null if the store lacks the object. */
    @Nullable T on(ObjectStore store) throws IOException;
  }

  /** Null if the cluster's bucket is to be asked. */
  private <T> @Nullable T inScratch(int number, Call<T> call) throws IOException {
    try {
      return call.on(behind.scratch(number));
    } catch (IOException e) {
      if (!rulesOut(e)) {
        throw e;
      }
      return null;
    }
  }

  @Override
  public String put(String key, byte[] bytes) throws IOException {
    int number = numberOf(key);
    String etag = number == 0 ? null : inScratch(number, store -> store.put(key, bytes));
    return etag == null ? behind.put(key, bytes) : etag;
  }

  @Override
  public Upload upload(String key) throws IOException {
    int number = numberOf(key);
    Upload begun = number == 0 ? null : inScratch(number, store -> begun(store.upload(key)));
    return begun == null ? behind.upload(key) : begun;
  }

  private static Upload begun(Upload upload) throws IOException {
    upload.begin();
    return upload;
  }

  @Override
  public InputStream read(String key, long offset, long length, @Nullable String etag)
      throws IOException {
    int number = numberOf(key);
    InputStream in =
        number == 0 ? null : inScratch(number, store -> store.read(key, offset, length, etag));
    return in == null ? behind.read(key, offset, length, etag) : in;
  }

  @Override
  public InputStream readUnchecked(String key, long offset, long length, @Nullable String etag)
      throws IOException {
    int number = numberOf(key);
    InputStream in =
        number == 0
            ? null
            : inScratch(number, store -> store.readUnchecked(key, offset, length, etag));
    return in == null ? behind.readUnchecked(key, offset, length, etag) : in;
  }

  @Override
  public Optional<ObjectInfo> head(String key) throws IOException {
    int number = numberOf(key);
    ObjectInfo found =
        number == 0 ? null : inScratch(number, store -> store.head(key).orElse(null));
    return found == null ? behind.head(key) : Optional.of(found);
  }

  @Override
  public OptionalLong checksumOnDisk(String key, long size) throws IOException {
    int number = numberOf(key);
    OptionalLong found =
        number == 0 ? null : inScratch(number, store -> store.checksumOnDisk(key, size));
    return found == null || found.orElse(0) == UNREADABLE
        ? behind.checksumOnDisk(key, size)
        : found;
  }
}
