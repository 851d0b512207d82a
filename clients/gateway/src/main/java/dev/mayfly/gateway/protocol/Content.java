package dev.mayfly.gateway.protocol;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a statement gives its client in one response.
 *
 * @param columns as {@link TrinoTypes} describes them
 * @param rows as {@link TrinoRows} writes them
 * @param updateType the kind of a statement that is no query, such as {@code INSERT}
 * @param headers the changes that the client is to make to its session
 */
public record Content(
    String columns,
    @Nullable String rows,
    @Nullable String updateType,
    @Nullable Long updateCount,
    Map<String, String> headers,
    List<String> warnings) {

  public static Content ofRows(List<ResultColumn> columns, String rows) {
    return new Content(TrinoTypes.describe(columns), rows, null, null, Map.of(), List.of());
  }

  /** Of some text, as one column with a row for each line. */
  public static Content ofLines(String column, List<String> lines) {
    return ofRows(
        List.of(new ResultColumn(column, "VARCHAR")),
        Json.MAPPER.writeValueAsString(lines.stream().map(List::of).toList()));
  }

  /**
   * Of a change, with its count of rows unless it changed only definitions.
   *
   * @param job the one that committed it, unless there was nothing to do
   */
  public static Content ofChange(
      String type, @Nullable Long count, @Nullable String job, boolean repeat) {
    Map<String, String> headers =
        Map.of("X-Mayfly-Job", Objects.requireNonNullElse(job, ""), "X-Mayfly-Repeat", "" + repeat);
    Content content =
        count == null
            ? ofSession(type, headers)
            : new Content(
                TrinoTypes.describe(List.of(new ResultColumn("rows", "BIGINT"))),
                "[[" + count + "]]",
                type,
                count,
                headers,
                List.of());
    return repeat
        ? content.warning(
            "This statement had already committed under its key, so nothing was changed now")
        : content;
  }

  /** The same change, with the count of files that its loads have taken, if it had any loads. */
  public Content withFiles(@Nullable Long files) {
    return files == null || updateCount == null
        ? this
        : new Content(
            TrinoTypes.describe(
                List.of(new ResultColumn("rows", "BIGINT"), new ResultColumn("files", "BIGINT"))),
            "[[" + updateCount + "," + files + "]]",
            updateType,
            updateCount,
            headers,
            warnings);
  }

  public static Content ofSession(String type, Map<String, String> headers) {
    return new Content("[]", null, type, null, headers, List.of());
  }

  /** The same, with a warning if its job has set any records aside. */
  public Content withBadRecords(long count) {
    return count == 0 ? this : warning("Bad records of the input that were left out: " + count);
  }

  /** The same, with a warning if its job has left a notice. */
  public Content withNotice(@Nullable String notice) {
    return notice == null ? this : warning(notice);
  }

  private Content warning(String text) {
    List<String> all = Stream.concat(warnings.stream(), Stream.of(text)).toList();
    return new Content(columns, rows, updateType, updateCount, headers, all);
  }
}
