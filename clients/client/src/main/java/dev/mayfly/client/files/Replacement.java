package dev.mayfly.client.files;

import dev.mayfly.client.Parallel;
import dev.mayfly.storage.LostUploadException;
import dev.mayfly.storage.ObjectStore;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * New contents for keys that may be written more than once. Nothing shows before {@link #commit},
 * and no try that the network delivers late can undo a later replacement. Thread-safe.
 */
final class Replacement implements Closeable {
  /** A small file takes three round trips and little else, so many go at once. */
  static final int SMALL_TRANSFERS = 4 * Parallel.TRANSFERS;

  private static final int MOST_SENDS = 3;

  /** A key's new bytes, which can be read more than once. */
  interface Content {
    InputStream open() throws IOException;
  }

  private final ObjectStore store;
  private final Map<String, Content> contents = new ConcurrentHashMap<>();
  private final Map<String, ObjectStore.Upload> open = new ConcurrentHashMap<>();

  /** Ends earlier uploads of the keys. That frees their parts, and they can then never commit. */
  Replacement(ObjectStore store, String prefix, Predicate<String> keys) throws IOException {
    this.store = store;
    store.abortUploads(prefix, keys);
  }

  /** Sends a key's bytes, and returns how many they were. */
  long stage(String key, Content content) throws IOException {
    contents.put(key, content);
    try (InputStream bytes = content.open()) {
      ObjectStore.Upload upload = store.upload(key);
      open.put(key, upload);
      long size = Transfers.copy(bytes, upload);
      upload.stage();
      return size;
    }
  }

  void commit() throws IOException {
    Parallel.map(List.copyOf(open.keySet()), SMALL_TRANSFERS, this::commit);
  }

  private String commit(String key) throws IOException {
    for (int sends = 1; ; sends++) {
      ObjectStore.Upload upload = Objects.requireNonNull(open.get(key));
      try {
        String etag = upload.commit();
        open.remove(key);
        return etag;
      } catch (LostUploadException e) {
        if (sends == MOST_SENDS) {
          throw e;
        }
        upload.close();
        stage(key, Objects.requireNonNull(contents.get(key)));
      }
    }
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
