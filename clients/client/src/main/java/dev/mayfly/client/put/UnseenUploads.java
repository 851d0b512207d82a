package dev.mayfly.client.put;

import dev.mayfly.client.Parallel;
import dev.mayfly.client.bucket.Transfers;
import dev.mayfly.storage.LostUploadException;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.ObjectStore.Unfinished;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * New contents for keys that may be written more than once. Nothing shows before {@link #commit}.
 * Each key goes through an upload, whose id is spent by its first completion or by an abort, so no
 * try that the network delivers late can undo a later replacement. Thread-safe.
 */
public final class UnseenUploads implements Closeable {
  /** A small file takes three round trips and little else, so many go at once. */
  public static final int SMALL_TRANSFERS = 4 * Parallel.TRANSFERS;

  private static final int MOST_SENDS = 3;

  /** A key's new bytes, which can be read more than once. */
  public interface Content {
    InputStream open() throws IOException;

    /** Zero if it is not known. */
    default long size() throws IOException {
      return 0;
    }

    static Content of(Path file) {
      return new Content() {
        @Override
        public InputStream open() throws IOException {
          return Files.newInputStream(file);
        }

        @Override
        public long size() throws IOException {
          return Files.size(file);
        }
      };
    }
  }

  /** Has a say in each completion, and stops the commit by throwing. */
  interface Guard {
    default void beforeCompleting() throws IOException {}

    /** An upload is gone. Storage may have lost it, or a later put may have aborted it. */
    default void beforeSendingAgain() throws IOException {}

    default void sentAgain(Unfinished upload) throws IOException {}
  }

  /** What was read of a key's content. */
  private record Sent(Content content, long size, long checksum) {}

  private final ObjectStore store;
  private final Map<String, Sent> firstSends = new ConcurrentHashMap<>();
  private final Map<String, ObjectStore.Upload> open = new ConcurrentHashMap<>();
  private final Map<String, String> etags = new ConcurrentHashMap<>();

  public UnseenUploads(ObjectStore store) {
    this.store = store;
  }

  /** Sends a key's bytes, and returns how many they were. */
  public long stage(String key, Content content) throws IOException {
    for (int sends = 1; ; sends++) {
      try {
        return send(key, content);
      } catch (LostUploadException e) {
        discardLost(key, sends, e);
      }
    }
  }

  private void discardLost(String key, int sends, LostUploadException loss) throws IOException {
    if (sends == MOST_SENDS) {
      throw loss;
    }
    Objects.requireNonNull(open.get(key)).close();
  }

  private long send(String key, Content content) throws IOException {
    CRC32C checksum = new CRC32C();
    try (InputStream bytes = new CheckedInputStream(content.open(), checksum)) {
      ObjectStore.Upload upload = store.upload(key);
      open.put(key, upload);
      long expected = content.size();
      if (expected > ObjectStore.Upload.PART_BYTES) {
        try (InputStream again = content.open()) {
          upload.preview(again, expected);
        }
      }
      long size = Transfers.copy(bytes, upload);
      Sent sent = new Sent(content, size, checksum.getValue());
      if (!firstSends.computeIfAbsent(key, _ -> sent).equals(sent)) {
        throw new IOException(
            "storage lost the upload of %s, and its file has changed since; run the put again"
                .formatted(key));
      }
      upload.stage();
      return size;
    }
  }

  /** The uploads that only lack their completion. */
  List<Unfinished> staged() {
    return open.keySet().stream().map(this::staged).toList();
  }

  private Unfinished staged(String key) {
    return new Unfinished(key, Objects.requireNonNull(open.get(key)).id());
  }

  /** Returns each key's new ETag. */
  Map<String, String> commit(Guard guard) throws IOException {
    Parallel.map(List.copyOf(open.keySet()), SMALL_TRANSFERS, key -> commit(key, guard));
    return etags;
  }

  private String commit(String key, Guard guard) throws IOException {
    for (int sends = 1; ; sends++) {
      ObjectStore.Upload upload = Objects.requireNonNull(open.get(key));
      guard.beforeCompleting();
      try {
        etags.put(key, upload.commit());
        open.remove(key);
        return key;
      } catch (LostUploadException e) {
        discardLost(key, sends, e);
        sendAgain(key, guard);
      }
    }
  }

  /** Sends and completes keys whose completions left no object, and returns every key's ETag. */
  Map<String, String> commitAgain(List<String> keys, Guard guard) throws IOException {
    Parallel.map(
        keys,
        Parallel.TRANSFERS,
        key -> {
          sendAgain(key, guard);
          return commit(key, guard);
        });
    return etags;
  }

  private void sendAgain(String key, Guard guard) throws IOException {
    guard.beforeSendingAgain();
    send(key, Objects.requireNonNull(firstSends.get(key)).content());
    guard.sentAgain(staged(key));
  }

  /** Discards what was not committed, even on an interrupted thread. */
  @Override
  public void close() throws IOException {
    Parallel.uninterrupted(
        () ->
            Parallel.map(
                List.copyOf(open.values()),
                SMALL_TRANSFERS,
                upload -> {
                  upload.close();
                  return upload;
                }));
  }
}
