package dev.mayfly.worker.task;

import dev.mayfly.api.task.StoredObject;
import dev.mayfly.proto.ObjectRef;

/** Converts between the API's and the protocol's description of an object. */
public final class ObjectRefs {
  private ObjectRefs() {}

  public static StoredObject toObject(ObjectRef ref) {
    return new StoredObject(ref.getKey(), ref.getSize(), ref.getCrc32C(), ref.getRows());
  }

  public static ObjectRef toRef(StoredObject object) {
    return ObjectRef.newBuilder()
        .setKey(object.key())
        .setSize(object.size())
        .setCrc32C(object.crc32c())
        .setRows(object.rows())
        .build();
  }
}
