package dev.mayfly.formats;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.file.FileKind;
import dev.mayfly.formats.file.FileKind.Syntax;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Refuses a table's options that can't apply to any of its files, since its author expects more.
 */
public final class IdleOptions {
  private static final Set<String> FOR_CSV =
      Set.of(
          "header",
          "separator",
          "quote",
          "escape",
          "comment",
          "skip_rows",
          "blank_lines",
          "empty_rows",
          "repeated_headers",
          "max_quoted_size");
  private static final Set<String> FOR_TEXT = Set.of("compression", "encoding", "max_bad_records");

  private IdleOptions() {}

  /** A published output may have another format in its next version, so any option suits one. */
  public static void refuse(Map<String, String> given, List<InputFile> files) {
    TableOptions options = TableOptions.parse(given);
    for (String spelled : new TreeSet<>(given.keySet())) {
      String name = spelled.toLowerCase(Locale.ROOT);
      if (FOR_CSV.contains(name) && areAll(files, options, Syntax.PARQUET, Syntax.JSONL)) {
        throw refusal(name, "CSV", files);
      }
      if (FOR_TEXT.contains(name) && areAll(files, options, Syntax.PARQUET)) {
        throw refusal(name, "CSV and JSON Lines", files);
      }
    }
  }

  private static boolean areAll(List<InputFile> files, TableOptions options, Syntax... syntaxes) {
    return !files.isEmpty()
        && files.stream()
            .allMatch(
                file ->
                    !file.isPublished()
                        && Arrays.stream(syntaxes)
                            .anyMatch(syntax -> FileKind.isNamedAs(syntax, file, options)));
  }

  private static BadInputException refusal(String name, String formats, List<InputFile> files) {
    return new BadInputException(
        "The table option %s has no effect on %s or the table's other files, since it applies only to %s. Remove it."
            .formatted(name, files.getFirst().key(), formats));
  }
}
