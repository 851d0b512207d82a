package dev.mayfly.client.input;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.Parallel;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.s3.S3Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

  /** Only a Spark stream keeps a log of text files, and it names them {@code part-}. */
  private static final Pattern UNLOGGED =
      Pattern.compile("(?i)(?!part-)[^/]*\\.(csv|tsv|tab|jsonl|ndjson|json)(\\.(gz|zst))?$");

  /** Hive pads the number of a write to seven digits, which tells it from a date. */
  private static final Pattern LAYOUT =
      Pattern.compile(
          """
          (?x) (?<![^/]) (
            (?<hive> (base | (delete_)?delta_\\d{7})_\\d{7} (_\\d{4})? (_v\\d+)? /)
            | (?<paimon> bucket-\\d+/) (data|changelog)-\\p{XDigit}{8}-[-\\p{XDigit}]{27}-\\d+\\.
          )\
          """);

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
    taken.forEach(file -> refuseByName(file.key()));
    // Looking above the location costs requests, which files that those tools never write are
    // spared.
    if (!taken.stream().allMatch(file -> isUnlogged(file.key()))) {
      Parallel.map(
              logFoldersAbove(spelled, taken), Parallel.TRANSFERS, log -> listIfAllowed(store, log))
          .forEach(nearby::addAll);
    }
    String checked = null;
    for (ObjectInfo object : nearby) {
      Matcher log = LOG.matcher(object.key());
      if (!mayBeInLog(object.key())
          || !log.find()
          || spelled.startsWith(object.key().substring(0, log.end()))) {
        continue;
      }
      String root = object.key().substring(0, log.start());
      if (!root.equals(checked) && taken.stream().anyMatch(file -> file.key().startsWith(root))) {
        throw refusal(root, Objects.requireNonNull(BY_LOG_FOLDER.get(log.group())), log.group());
      }
      checked = root;
    }
  }

  private static boolean isUnlogged(String key) {
    return UNLOGGED.matcher(key).region(key.lastIndexOf('/') + 1, key.length()).lookingAt();
  }

  /** Far quicker than a pattern's search, which thousands of keys would wait for. */
  private static boolean mayBeInLog(String key) {
    for (String folder : BY_LOG_FOLDER.keySet()) {
      if (key.contains(folder)) {
        return true;
      }
    }
    return false;
  }

  /** The folder of the table whose log a key is part of. */
  static Optional<String> tableLoggedBy(String key) {
    Matcher log = LOG.matcher(key);
    return log.find() ? Optional.of(key.substring(0, log.start())) : Optional.empty();
  }

  private static void refuseByName(String key) {
    Matcher layout = LAYOUT.matcher(key);
    if ((key.contains("base_") || key.contains("delta_") || key.contains("bucket-"))
        && layout.find()) {
      boolean hive = layout.group("hive") != null;
      throw refusal(
          key.substring(0, layout.start()),
          hive ? "a transactional Hive table" : "a Paimon table",
          layout.group(hive ? "hive" : "paimon"));
    }
  }

  private static BadInputException refusal(String root, String kind, String folder) {
    String advice =
        folder.equals("metadata/")
            ? "In SQL, name its metadata file or its catalog, with OPTIONS (format 'iceberg')"
            : "Mayfly can't read its log; export the table as plain files, and read those";
    return new BadInputException(
        "'%s' is %s, as its %s shows, so the folder may hold replaced or uncommitted rows. %s"
            .formatted(root, kind, folder, advice));
  }

  /** A key may be limited to the table's own folder. */
  private static List<ObjectInfo> listIfAllowed(ObjectStore store, String log) throws IOException {
    try {
      return store.list(log);
    } catch (IOException e) {
      if (S3Store.isDenial(e)) {
        return List.of();
      }
      throw e;
    }
  }

  private static List<String> logFoldersAbove(String spelled, List<ObjectInfo> taken) {
    List<String> folders = new ArrayList<>();
    int end = 0;
    do {
      String root = spelled.substring(0, end);
      boolean hasData =
          taken.stream().anyMatch(file -> file.key().startsWith("data", root.length()));
      for (String log : BY_LOG_FOLDER.keySet()) {
        if (hasData || !log.equals("metadata/")) {
          folders.add(root + log);
        }
      }
      end = spelled.indexOf('/', end) + 1;
    } while (end > 0 && end < spelled.length());
    return folders;
  }
}
