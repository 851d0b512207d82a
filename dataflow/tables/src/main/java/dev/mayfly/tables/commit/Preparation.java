package dev.mayfly.tables.commit;

import dev.mayfly.api.task.StoredObject;
import dev.mayfly.formats.FileSource;
import java.io.Serializable;
import java.util.function.Consumer;

/**
 * What a worker can do for a commit stage before it is granted one. Like a {@link LibraryCommit},
 * it names no class of Iceberg's library.
 */
public sealed interface Preparation extends Consumer<FileSource>, Serializable {
  /** Runs it where the library can be seen. */
  default void run(FileSource source) throws Exception {
    if (LibraryLoader.isLoaded()) {
      accept(source);
    } else {
      LibraryLoader.<Consumer<FileSource>, Boolean>run(
          this,
          copy -> {
            copy.accept(source);
            return true;
          });
    }
  }

  /** Reads a head, its current list of manifests, and perhaps the manifests if they are few. */
  record Reading(String key, long size, int crc32c, boolean manifests) implements Preparation {
    @Override
    public void accept(FileSource source) {
      WarmUp.read(new StoredObject(key, size, crc32c, 0), manifests, source);
    }
  }

  /**
   * Commits so many files to a table in memory. One loads the classes that a real commit needs, and
   * many compile what it does for each file.
   */
  record Rehearsal(int files) implements Preparation {
    @Override
    public void accept(FileSource unused) {
      WarmUp.rehearse(files);
    }
  }
}
