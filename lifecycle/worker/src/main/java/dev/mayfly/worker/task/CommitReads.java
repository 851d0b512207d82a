package dev.mayfly.worker.task;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.FileSource;
import dev.mayfly.proto.CommitAhead;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.tables.commit.Preparation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Spares one job's commit stage its trips for metadata. Storage is asked for every file, since a
 * commit must notice that one which it builds on is lost. But that happens beside an earlier task
 * of the job, or else, for a {@linkplain KnownFiles known file}, while the stage goes on.
 * Thread-safe.
 */
final class CommitReads {
  private static final long MOST_BYTES_AHEAD = 16 << 20;

  /** A read that takes longer may hang, and only the attempt's own reads are watched for that. */
  private static final long PATIENCE_MS = 250;

  /** A job that lasts longer may commit hundreds of files, and has time to rehearse that. */
  private static final long LONG_JOB_MS = 3000;

  private static final int FILES_OF_A_LONG_JOB = 1500;

  /** Reads a whole file from storage. */
  interface Source {
    byte[] read(InputFile file) throws IOException;
  }

  /** A file that the stage was given before storage had answered. */
  private record Assumed(InputFile file, byte[] bytes, Future<byte[]> stored, boolean own) {}

  final String job;

  private final KnownFiles known;
  private final Map<String, Future<byte[]>> ahead = new ConcurrentHashMap<>();
  private final Set<String> given = ConcurrentHashMap.newKeySet();
  private final Map<String, Assumed> assumed = new ConcurrentHashMap<>();
  private final AtomicLong bytesAhead = new AtomicLong();
  private volatile boolean begun;

  CommitReads(String job, KnownFiles known) {
    this.job = job;
    this.known = known;
  }

  /** Reads the heads, and loads the library, on a thread of its own. It writes nothing. */
  void prepare(CommitAhead hint, boolean rehearses, Source source) {
    FileSource files =
        (file, offset, length) ->
            new ByteArrayInputStream(readAhead(file, source), (int) offset, (int) length);
    Runnable work =
        () -> {
          try {
            for (ObjectRef head : hint.getHeadsList()) {
              new Preparation.Reading(
                      head.getKey(), head.getSize(), head.getCrc32C(), !hint.getAppends())
                  .run(files);
            }
            if (rehearses && !begun) {
              new Preparation.Rehearsal(1).run(files);
              Thread.sleep(LONG_JOB_MS);
              if (!begun) {
                new Preparation.Rehearsal(FILES_OF_A_LONG_JOB).run(files);
              }
            }
          } catch (Throwable e) {
            // If the cause lasts, the commit stage will meet it under its lease.
          }
        };
    Thread.ofPlatform().name("commit-ahead").daemon().start(work);
  }

  private byte[] readAhead(InputFile file, Source source) throws IOException {
    if (begun || bytesAhead.addAndGet(file.size()) > MOST_BYTES_AHEAD) {
      throw new IOException("no more is read ahead");
    }
    Future<byte[]> stored = ahead.computeIfAbsent(file.key(), _ -> start(file, source));
    byte[] bytes = known.get(file.key());
    return bytes != null ? bytes : await(stored, Long.MAX_VALUE).orElseThrow(IOException::new);
  }

  private static Future<byte[]> start(InputFile file, Source source) {
    FutureTask<byte[]> read = new FutureTask<>(() -> source.read(file));
    Thread.startVirtualThread(read);
    return read;
  }

  /** The commit stage has begun, and reads for itself what is still missing. */
  void begin() {
    begun = true;
  }

  /** A second read of a file goes to storage, since its reader may have found it damaged. */
  byte[] read(InputFile file, Source source) throws IOException {
    String key = file.key();
    Future<byte[]> early = ahead.remove(key);
    byte[] bytes = given.add(key) ? known.get(key) : null;
    if (bytes != null && bytes.length == file.size()) {
      assumed.put(
          key,
          new Assumed(file, bytes, early == null ? start(file, source) : early, early == null));
      return bytes;
    }
    bytes = early == null ? null : await(early, PATIENCE_MS).orElse(null);
    if (bytes == null) {
      bytes = source.read(file);
    }
    known.put(key, bytes);
    return bytes;
  }

  /** Whether storage has all that the stage was given. If not, a second run will ask storage. */
  boolean confirm(Source source) throws IOException {
    boolean confirmed = true;
    for (Assumed each : assumed.values()) {
      Optional<byte[]> stored = await(each.stored(), each.own() ? Long.MAX_VALUE : PATIENCE_MS);
      if (stored.isEmpty() && !each.own()) {
        stored = await(start(each.file(), source), Long.MAX_VALUE);
      }
      if (!Arrays.equals(stored.orElse(null), each.bytes())) {
        known.remove(each.file().key());
        confirmed = false;
      }
    }
    assumed.clear();
    return confirmed;
  }

  private static Optional<byte[]> await(Future<byte[]> read, long millis)
      throws InterruptedIOException {
    try {
      return Optional.of(read.get(millis, TimeUnit.MILLISECONDS));
    } catch (ExecutionException | TimeoutException e) {
      return Optional.empty();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for a table's metadata");
    }
  }
}
