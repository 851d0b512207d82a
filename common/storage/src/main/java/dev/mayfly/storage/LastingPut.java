package dev.mayfly.storage;

import java.io.IOException;

/**
 * Stores an object that one process writes, and that can't be made again once it is published.
 * Where a late try of a plain write could destroy it, it goes by an upload, which completes once.
 */
public final class LastingPut {
  private static final int MOST_UPLOADS = 3;

  private LastingPut() {}

  /** Returns the ETag. */
  public static String put(ObjectStore store, String key, byte[] bytes) throws IOException {
    if (!store.latePutsDestroy()) {
      return store.put(key, bytes);
    }
    for (int uploads = 1; ; uploads++) {
      try (ObjectStore.Upload upload = store.upload(key)) {
        upload.write(bytes);
        upload.stage();
        return upload.commit();
      } catch (LostUploadException lost) {
        // What it suppressed is the failure of its abort, so that upload may still complete.
        if (uploads == MOST_UPLOADS || lost.getSuppressed().length > 0) {
          throw lost;
        }
      }
    }
  }
}
