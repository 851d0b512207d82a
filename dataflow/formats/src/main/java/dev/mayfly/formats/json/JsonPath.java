package dev.mayfly.formats.json;

import dev.mayfly.formats.file.ColumnNames;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The way to one value inside JSON, such as {@code $.items[0]."unit price"}.
 *
 * @param carried whether the job only counts that value or passes it along, and uses no field of it
 */
public record JsonPath(List<Step> steps, boolean carried) implements Serializable {
  /** Stands for {@code $} in a scan's path to such a value. */
  public static final String CARRIED = "$ unopened";

  private static final Pattern STEP =
      Pattern.compile("\\.\"([^\"]*)\"|\\.([^.\\[\"*][^.\\[]*)|\\[(\\d{1,9})]");

  /** A key of an object, or if that is null, an index in an array. */
  public record Step(@Nullable String key, int index) implements Serializable {}

  public JsonPath(List<Step> steps) {
    this(steps, false);
  }

  /** Reads one of a scan's paths. */
  public static JsonPath ofScan(String text) {
    return text.startsWith(CARRIED)
        ? new JsonPath(parse("$" + text.substring(CARRIED.length())).steps(), true)
        : parse(text);
  }

  /**
   * Reads a path. Text that does not start with {@code $} is one key.
   *
   * @throws ArithmeticException if it is no path, as any function does for a bad value
   */
  public static JsonPath parse(String text) {
    if (!text.startsWith("$") && !text.startsWith("/")) {
      return new JsonPath(List.of(new Step(text, 0)));
    }
    List<Step> steps = new ArrayList<>();
    Matcher step = STEP.matcher(text);
    int at = text.startsWith("$") ? 1 : 0;
    for (; at < text.length() && step.region(at, text.length()).lookingAt(); at = step.end()) {
      steps.add(
          step.group(3) == null
              ? new Step(Objects.requireNonNullElse(step.group(1), step.group(2)), 0)
              : new Step(null, Integer.parseInt(step.group(3))));
    }
    if (at < text.length()) {
      throw new ArithmeticException(
          ColumnNames.quote(text)
              + " is not a JSON path of keys and indexes, such as '$.items[0].\"unit price\"'");
    }
    return new JsonPath(List.copyOf(steps));
  }

  /** The steps from where the first one leads. */
  public JsonPath rest() {
    return new JsonPath(List.copyOf(steps.subList(1, steps.size())));
  }
}
