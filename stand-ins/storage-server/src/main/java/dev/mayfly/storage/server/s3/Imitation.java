package dev.mayfly.storage.server.s3;

import dev.mayfly.storage.server.disk.Description;
import dev.mayfly.storage.server.faults.Quirk;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the store must remember to show another's quirks. A restart forgets it. Thread-safe. */
final class Imitation {
  private static final int REMEMBERED = 100_000;

  private final Set<Quirk> quirks;
  private final SequencedMap<String, Instant> deletions = new LinkedHashMap<>();
  private final SequencedMap<String, String> completions = new LinkedHashMap<>();

  Imitation(Set<Quirk> quirks) {
    this.quirks = Set.copyOf(quirks);
  }

  boolean has(Quirk quirk) {
    return quirks.contains(quirk);
  }

  void deleted(BucketCall call, List<String> keys) {
    if (has(Quirk.UPLOADS_ORDERED_BY_START)) {
      keys.forEach(key -> remember(deletions, call.bucketName() + "/" + key, Instant.now()));
    }
  }

  /** Whether a change of the key since an upload began makes its completion void. */
  synchronized boolean isBeaten(BucketCall call, Instant began) {
    Description stored = call.bucket().index().get(call.key());
    Instant deleted = deletions.getOrDefault(call.bucketName() + "/" + call.key(), began);
    return has(Quirk.UPLOADS_ORDERED_BY_START)
        && (deleted.isAfter(began) || (stored != null && stored.modified().isAfter(began)));
  }

  void completed(BucketCall call, String etag) {
    if (has(Quirk.REMEMBERED_UPLOADS)) {
      remember(completions, call.parameter("uploadId"), etag);
    }
  }

  /** Null unless the call's upload is remembered as completed. */
  synchronized @Nullable String etagOfCompleted(BucketCall call) {
    return completions.get(call.parameter("uploadId"));
  }

  private synchronized <T> void remember(SequencedMap<String, T> recent, String name, T value) {
    recent.putLast(name, value);
    if (recent.size() > REMEMBERED) {
      recent.pollFirstEntry();
    }
  }
}
