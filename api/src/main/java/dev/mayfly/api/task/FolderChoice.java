package dev.mayfly.api.task;

/** Which of a table's {@code key=value} folders a plan needs. Equal choices need the same. */
public interface FolderChoice {
  /** Needs them all. */
  FolderChoice ALL =
      new FolderChoice() {
        @Override
        public boolean takes(String path) {
          return true;
        }

        @Override
        public boolean decidesBy(String name) {
          return false;
        }
      };

  /** False if the folders in a path show that no row below it is needed. */
  boolean takes(String path);

  /** Whether the key in one folder's name, such as {@code day=3}, plays a part in that. */
  boolean decidesBy(String name);
}
