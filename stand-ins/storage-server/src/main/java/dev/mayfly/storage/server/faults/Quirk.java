package dev.mayfly.storage.server.faults;

import java.util.Arrays;

/** A way in which another store always differs from the bundled one. */
public enum Quirk {
  /** S3: a write or delete since an upload began wins, though the completion succeeds. */
  UPLOADS_ORDERED_BY_START("uploadsOrderedByStart"),
  /** S3 with KMS keys: each send of a part gets another ETag. */
  DRAWN_PART_ETAGS("drawnPartEtags"),
  /** S3: a repeated completion, and an abort after one, succeed. */
  REMEMBERED_UPLOADS("rememberedUploads"),
  /** S3: a request is served though the store lacks the witness that it names. */
  NO_WITNESSES("noWitnesses"),
  /** Ceph: the reply to a completion has an empty ETag. */
  NO_COMPLETION_ETAG("noCompletionEtag");

  private final String label;

  Quirk(String label) {
    this.label = label;
  }

  static Quirk named(String label) {
    return Arrays.stream(values())
        .filter(quirk -> quirk.label.equals(label))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("there is no quirk named '" + label + "'"));
  }
}
