package dev.mayfly.api.task;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Predicate;

/** Storage as a job sees it while it is planned on the client. Thread-safe. */
public interface Catalog {
  /**
   * What to do with a file whose name or folder starts with {@code _} or a dot, but which is no
   * known marker and may hold rows.
   */
  enum HiddenFiles {
    /** Refuse it, since it may or may not be meant as data. */
    AUTO,
    SKIP,
    DATA
  }

  /**
   * Pins the files at a location, in key order: one key, a key prefix or a glob. For a published
   * output, they are the data files of its newest manifest. Markers, such as {@code _SUCCESS}, are
   * left out.
   *
   * @throws BadInputException if there are none, or if it is unclear which files are data
   */
  List<InputFile> resolve(String location) throws IOException;

  /** The same, with a choice about hidden files. */
  default List<InputFile> resolve(String location, HiddenFiles hidden) throws IOException {
    return resolve(location);
  }

  /**
   * As {@link #resolve}, for a table that may be too large to name each of its files. It may leave
   * out the folders that are not needed, and give an {@link InputFile.Run} in place of many files.
   */
  default List<InputFile> survey(String location, HiddenFiles hidden, FolderChoice folders)
      throws IOException {
    return resolve(location, hidden);
  }

  /** Finds the files of the runs that {@link #survey} gives. */
  default FileLister lister() {
    return FileLister.NONE;
  }

  /**
   * Hears of each scan in a finished plan of SQL or a dataflow. A location that is resolved and has
   * no such scan counts as read in every folder.
   *
   * @param inFolder whether the scan reads the files of a file's folder
   */
  default void willScan(String location, Predicate<InputFile> inFolder) {}

  /**
   * The same.
   *
   * @deprecated the last argument has no effect
   */
  @Deprecated
  default void willScan(String location, Predicate<InputFile> inFolder, RowsTaken rows) {
    willScan(location, inFolder);
  }

  /**
   * Which rows of a table reach a plan's result.
   *
   * @deprecated no retry is judged by this
   */
  @Deprecated
  enum RowsTaken {
    NO_ROWS,
    UNKNOWN_ROWS,
    SOME_ROWS,
    CHANGED_ROWS,
    ALL_ROWS
  }

  /** Streams a range of a pinned file. */
  InputStream read(InputFile file, long offset, long length) throws IOException;

  /** How many workers the cluster may run at once, to size tasks by. */
  int slots();

  /** The cluster's link and store, as a job that has them to itself would find them. */
  default Speeds speeds() {
    return Speeds.CLOUD;
  }
}
