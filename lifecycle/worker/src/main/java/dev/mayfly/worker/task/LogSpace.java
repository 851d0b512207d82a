package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ObjectRef;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The segments in the log that one attempt can read, and its room for more. Thread-safe. */
final class LogSpace {
  private final Map<String, ByteString> contents = new ConcurrentHashMap<>();
  private int room;

  LogSpace(Grant grant) {
    for (ObjectRef segment : grant.getLoggedList()) {
      contents.put(segment.getKey(), segment.getContent());
    }
  }

  /** Only the attempt's own grant gives room, and not one that a hint was made from. */
  synchronized void allow(int bytes) {
    room = bytes;
  }

  /** Returns the content for a new segment's record, or null if it must go to storage. */
  synchronized @Nullable ByteString take(String key, byte[] bytes) {
    if (room == 0 || bytes.length > room) {
      return null;
    }
    room -= bytes.length;
    ByteString content = ByteString.copyFrom(bytes);
    contents.put(key, content);
    return content;
  }

  @Nullable ByteString contentOf(String key) {
    return contents.get(key);
  }
}
