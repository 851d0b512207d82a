package dev.mayfly.worker.task;

import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.Limits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashSet;
import java.util.Set;

/** Moves a list of kept objects that is too long for the log into storage, and back. */
final class KeptLists {
  private KeptLists() {}

  /** Leaves the checkpoint as it is while the list takes at most half of what it may hold. */
  static void storeIfLong(Checkpoint.Builder checkpoint, Writes writes) throws IOException {
    long bytes = checkpoint.getKeptList().stream().mapToLong(ObjectRef::getSerializedSize).sum();
    if (bytes <= Limits.CHECKPOINT_BYTES / 2) {
      return;
    }
    Set<String> folders = new LinkedHashSet<>();
    ObjectWriter list = writes.createState();
    for (ObjectRef kept : checkpoint.getKeptList()) {
      kept.writeDelimitedTo(list);
      folders.add(kept.getKey().substring(0, kept.getKey().lastIndexOf('/') + 1));
    }
    checkpoint.clearKept().addKept(ObjectRefs.toRef(list.finish(0))).addAllKeptFolders(folders);
  }

  /** The grant, with a head that names every kept object. */
  static Grant expand(Grant grant, Reads reads) throws IOException {
    if (grant.getHead().getKeptFoldersCount() == 0) {
      return grant;
    }
    StoredObject list = ObjectRefs.toObject(grant.getHead().getKept(0));
    Checkpoint.Builder head = grant.getHead().toBuilder().clearKept().clearKeptFolders();
    try (InputStream in = reads.open(list, 0, list.size())) {
      // Whole first, so that its checksum is checked before anything is parsed.
      InputStream checked = new ByteArrayInputStream(in.readAllBytes());
      for (ObjectRef kept; (kept = ObjectRef.parseDelimitedFrom(checked)) != null; ) {
        head.addKept(kept);
      }
    }
    return grant.toBuilder().setHead(head).build();
  }
}
