package dev.mayfly.scheduler.core.state.jobs;

import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.Layout;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A checkpoint whose state needs too many objects to name keeps their attempts' folders whole. All
 * that such a folder holds was written for the same task.
 */
public final class KeptFolders {
  private KeptFolders() {}

  public static String folderOf(String key) {
    return key.substring(0, key.lastIndexOf('/') + 1);
  }

  /** Whether it keeps only its own attempt's folder, and those from which the head keeps any. */
  public static boolean areInherited(Checkpoint checkpoint, Checkpoint head, String ownFolder) {
    if (checkpoint.getKeptFoldersCount() == 0) {
      return true;
    }
    Set<String> allowed = new HashSet<>(head.getKeptFoldersList());
    head.getKeptList().forEach(kept -> allowed.add(folderOf(kept.getKey())));
    allowed.add(ownFolder);
    return allowed.containsAll(checkpoint.getKeptFoldersList());
  }

  /** What tells one set of kept objects from another. A stored list has a new key each time. */
  public static List<ObjectRef> contentOf(Checkpoint checkpoint) {
    return checkpoint.getKeptFoldersCount() == 0
        ? checkpoint.getKeptList()
        : checkpoint.getKeptList().stream()
            .map(list -> list.toBuilder().clearKey().build())
            .toList();
  }

  public static boolean holdAny(Checkpoint head, Set<String> keys) {
    return head.getKeptFoldersCount() > 0
        && keys.stream().map(KeptFolders::folderOf).anyMatch(head.getKeptFoldersList()::contains);
  }

  /** The keys of the objects that a task resumes from. */
  static Stream<String> objectsOf(Checkpoint head, String job) {
    Stream<String> state =
        head.getState().hasStored()
            ? Stream.of(Layout.jobFolder(job) + head.getState().getStored().getName())
            : Stream.empty();
    return Stream.concat(state, head.getKeptList().stream().map(ObjectRef::getKey));
  }
}
