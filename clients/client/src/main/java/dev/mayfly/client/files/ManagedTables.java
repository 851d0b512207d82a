package dev.mayfly.client.files;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.Parallel;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Refuses the files of a table whose log says which of them count. Its folder also holds files that
 * were replaced or never committed, so reading them all would give wrong rows.
 */
final class ManagedTables {
  private static final Map<String, String> BY_LOG_FOLDER =
      Map.of(
          "_delta_log/", "a Delta Lake table",
          ".hoodie/", "a Hudi table",
          "_spark_metadata/", "the output of a Spark stream",
          "metadata/", "an Iceberg table");

  private static final Pattern LOG =
      Pattern.compile(
          "(?<![^/])(_delta_log/|\\.hoodie/|_spark_metadata/|metadata/(?=[^/]*\\.metadata\\.json))");

  private ManagedTables() {}

  /**
   * Checks the files that a location takes.
   *
   * @param spelled what all their keys start with
   * @param listed all that was listed to find them
   */
  static void refuse(
      ObjectStore store, String spelled, List<ObjectInfo> listed, List<ObjectInfo> taken)
      throws IOException {
    List<ObjectInfo> nearby = new ArrayList<>(listed);
    // Looking above the location costs requests, and these tables are nearly always Parquet.
    if (taken.stream().anyMatch(file -> file.key().endsWith(".parquet"))) {
      Parallel.map(logFoldersAbove(spelled), Parallel.TRANSFERS, store::list)
          .forEach(nearby::addAll);
    }
    String checked = null;
    for (ObjectInfo object : nearby) {
      Matcher log = LOG.matcher(object.key());
      if (!log.find() || spelled.startsWith(object.key().substring(0, log.end()))) {
        continue;
      }
      String root = object.key().substring(0, log.start());
      if (!root.equals(checked) && taken.stream().anyMatch(file -> file.key().startsWith(root))) {
        throw new BadInputException(
            "'%s' is %s, as its %s shows. Mayfly can't read that log, and the folder may hold replaced or uncommitted rows; export the table as plain files, and read those"
                .formatted(root, BY_LOG_FOLDER.get(log.group()), log.group()));
      }
      checked = root;
    }
  }

  private static List<String> logFoldersAbove(String spelled) {
    List<String> folders = new ArrayList<>();
    int end = 0;
    do {
      for (String log : BY_LOG_FOLDER.keySet()) {
        if (!log.equals("metadata/") || spelled.startsWith("data", end)) {
          folders.add(spelled.substring(0, end) + log);
        }
      }
      end = spelled.indexOf('/', end) + 1;
    } while (end > 0 && end < spelled.length());
    return folders;
  }
}
