package dev.mayfly.formats.file;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.TableFormat;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Matches a table's columns to the names in a file, whatever their order and letter case. */
public final class ColumnNames {
  /** Stands for a column that the file lacks. */
  public static final int MISSING = -1;

  private static final int MOST_NAMES_SHOWN = 20;

  private ColumnNames() {}

  /**
   * Returns the index in {@code names} of each declared column, or {@link #MISSING}.
   *
   * @param advice other likely causes of a missing column
   * @param error adds the place to a problem
   */
  public static int[] match(
      List<String> names,
      TableFormat format,
      String advice,
      Function<String, BadInputException> error) {
    Schema declared = format.declared();
    int[] found = new int[declared.size()];

    for (int column = 0; column < found.length; column++) {
      found[column] = find(names, declared.name(column), 0);
    }
    for (int column : format.needed()) {
      if (find(names, declared.name(column), found[column] + 1) != MISSING) {
        throw error.apply(
            "has more than one column named " + declared.name(column).strip() + ". Rename one.");
      }
    }
    boolean none = Arrays.stream(found).allMatch(index -> index == MISSING);
    List<String> missing =
        (none ? IntStream.range(0, found.length) : required(format))
            .filter(column -> found[column] == MISSING)
            .mapToObj(declared::name)
            .toList();
    if (!missing.isEmpty()) {
      throw error.apply(
          "has no column %s among %s.%s%s"
              .formatted(
                  String.join(", ", missing),
                  show(names),
                  advice,
                  none
                      ? ""
                      : " To read it as null, set the table option missing_columns = 'null'."));
    }
    return found;
  }

  private static IntStream required(TableFormat format) {
    return switch (format.options().missingColumns()) {
      case ERROR -> IntStream.range(0, format.declared().size());
      case UNUSED -> Arrays.stream(format.needed());
      case NULL -> IntStream.empty();
    };
  }

  private static int find(List<String> names, String wanted, int from) {
    for (int index = from; index < names.size(); index++) {
      if (names.get(index).strip().equalsIgnoreCase(wanted.strip())) {
        return index;
      }
    }
    return MISSING;
  }

  /** Lists names in a message. */
  public static String show(List<String> names) {
    List<String> shown = names.stream().limit(MOST_NAMES_SHOWN).map(ColumnNames::quote).toList();
    return String.join(", ", shown) + (names.size() > shown.size() ? ", ..." : "");
  }

  /** Puts users' text in a message: in quotes, on one line, and cut short if it is long. */
  public static String quote(String text) {
    String start = text.length() > 80 ? text.substring(0, 80) + "..." : text;
    String visible = start.replace("\n", "\\n").replace("\r", "\\r").replace("\t", "\\t");
    return "'" + visible.replaceAll("\\p{Cc}", "?") + "'";
  }
}
