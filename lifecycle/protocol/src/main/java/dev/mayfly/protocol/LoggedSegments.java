package dev.mayfly.protocol;

import dev.mayfly.proto.ObjectRef;
import java.util.List;

/**
 * A small segment may travel in its checkpoint's record, and so cost no trip to storage. It has a
 * key like any other, under which the leader stores it if too many are to read it.
 */
public final class LoggedSegments {
  public static final int FIRST_LEVEL = 7;

  /** The most that one attempt may put in the log. */
  public static final int ATTEMPT_BYTES = 256 << 10;

  private LoggedSegments() {}

  public static long bytesOf(List<ObjectRef> segments) {
    long bytes = 0;
    for (ObjectRef segment : segments) {
      bytes += segment.getContent().size();
    }
    return bytes;
  }

  /** The segment as a list or a manifest names it. */
  public static ObjectRef withoutContent(ObjectRef segment) {
    return segment.hasContent() ? segment.toBuilder().clearContent().build() : segment;
  }
}
