package dev.mayfly.scheduler.server.chores;

import com.google.protobuf.ByteString;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.List;

/** The marks of keys in the bucket. Thread-safe. */
record StoredKeyMarks(ObjectStore store) implements KeyMarks.Shelf {
  /** That of a list of jobs that were given up. */
  private static final int LONGEST_BYTES = 16 << 20;

  @Override
  public List<String> keys(String prefix) throws IOException {
    return store.list(prefix).stream().map(ObjectInfo::key).toList();
  }

  @Override
  public ByteString read(String key) throws IOException {
    return ChoreRunner.small(store, key, LONGEST_BYTES);
  }
}
