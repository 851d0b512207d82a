package dev.mayfly.api.task;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Storage as a job sees it while it is planned on the client. */
public interface Catalog {
  /**
   * Pins the files at a location, in key order: one key, a key prefix or a glob. For a published
   * output, they are the data files of its newest manifest. Markers and hidden files, such as
   * {@code _SUCCESS}, are left out.
   *
   * @throws BadInputException if there are none
   */
  List<InputFile> resolve(String location) throws IOException;

  /** Streams a range of a pinned file. */
  InputStream read(InputFile file, long offset, long length) throws IOException;

  /** How many workers the cluster may run at once, to size tasks by. */
  int slots();
}
