package dev.mayfly.operators.exchange;

import dev.mayfly.api.task.StoredObject;
import java.io.Serializable;
import java.nio.ByteBuffer;

/** A segment that an earlier job wrote, with its note, in a form that a plan can carry. */
public record StoredSegment(String key, long size, int crc32c, long rows, byte[] note)
    implements Serializable {
  public static StoredSegment of(StoredObject object, ByteBuffer note) {
    byte[] bytes = new byte[note.remaining()];
    note.duplicate().get(bytes);
    return new StoredSegment(object.key(), object.size(), object.crc32c(), object.rows(), bytes);
  }

  public Contents contents() {
    return new Contents(new StoredObject(key, size, crc32c, rows), ByteBuffer.wrap(note));
  }
}
