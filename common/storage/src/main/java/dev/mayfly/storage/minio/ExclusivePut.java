package dev.mayfly.storage.minio;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.LostUploadException;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.s3.S3Exception;
import dev.mayfly.storage.s3.S3Transport;
import dev.mayfly.storage.signing.SigV4;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Stores an object that several leaders may write, so that no write of it lands after one has been
 * acknowledged. MinIO ignores {@code If-None-Match} while an object lacks a read quorum, and undoes
 * an overwrite that fails by deleting the object.
 *
 * <p>Each writer stages an upload, notes its id, aborts the uploads of all other notes, looks for
 * the object, and only then completes. Of two writers, at least one sees the other's note. It then
 * either ends that upload or finds its object, and no completion takes effect twice.
 */
record ExclusivePut(ObjectStore store, S3Transport transport) {
  private static final String NOTES = "_mayfly/writing/";
  private static final int MOST_ROUNDS = 10;
  private static final long LONGEST_PAUSE_NANOS = 10_000_000_000L;

  /** One process writes each of these, or the loss of one is an error by itself. */
  private static final List<String> EXEMPT =
      List.of(
          "_mayfly/jobs/",
          "_mayfly/logs/",
          "_mayfly/markers/",
          "_mayfly/probes/",
          "_mayfly/pruning/",
          "_mayfly/puts/",
          "_mayfly/statements/",
          "_mayfly/witnesses/",
          "_printed-",
          NOTES);

  static boolean isNeededFor(String key) {
    return (key.startsWith("_mayfly/") || key.contains("/manifest-"))
        && !key.endsWith("/")
        && EXEMPT.stream().noneMatch(key::startsWith);
  }

  /** Returns the ETag. */
  String put(String key, byte[] bytes) throws IOException {
    for (int round = 1; ; round++) {
      long began = System.nanoTime();
      try {
        return attempt(key, bytes);
      } catch (IOException e) {
        boolean wasAborted =
            e.getCause() instanceof S3Exception answer && answer.is("NoSuchUpload");
        if (round == MOST_ROUNDS || !(wasAborted || e instanceof LostUploadException)) {
          throw e;
        }
      }
      // Two writers can abort each other for ever, unless one stays away for a whole attempt.
      long longest = Math.min(LONGEST_PAUSE_NANOS, (System.nanoTime() - began) << (round + 1));
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(longest + 1));
    }
  }

  private String attempt(String key, byte[] bytes) throws IOException {
    String folder = NOTES + SigV4.sha256Hex(key.getBytes(UTF_8)) + "/";
    try (ObjectStore.Upload upload = store.upload(key)) {
      upload.write(bytes);
      upload.stage();
      List<String> notes = new ArrayList<>(List.of(folder + upload.id()));
      store.put(notes.getFirst(), new byte[0]);
      for (ObjectInfo note : store.list(folder)) {
        if (!note.key().equals(notes.getFirst())) {
          store.abort(new ObjectStore.Unfinished(key, note.key().substring(folder.length())));
          notes.add(note.key());
        }
      }
      Optional<String> stored = etagIfHolds(key, bytes);
      String etag = stored.isPresent() ? stored.get() : upload.commit();
      store.discard(notes);
      return etag;
    }
  }

  /** A listing shows an object that lacks a read quorum, or waits, and a read then waits too. */
  private Optional<String> etagIfHolds(String key, byte[] bytes) throws IOException {
    try {
      return transport.isListed(key) && Arrays.equals(store.get(key), bytes)
          ? store.head(key).map(ObjectInfo::etag)
          : Optional.empty();
    } catch (NoSuchObjectException deleted) {
      return Optional.empty();
    }
  }
}
