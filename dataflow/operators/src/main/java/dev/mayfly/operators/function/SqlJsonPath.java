package dev.mayfly.operators.function;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A path of the SQL standard, as {@code json_query} and {@code json_value} take. It has members and
 * elements, but no filters, methods or arithmetic.
 */
public record SqlJsonPath(boolean isLax, List<Step> steps) {
  private static final Pattern START = Pattern.compile("\\s*(lax|strict)\\s+\\$\\s*");
  private static final String QUOTED = "\"((?:[^\"]|\"\")*+)\"";
  private static final String PLACE = "(\\d{1,9}|last)";
  private static final Pattern RANGE =
      Pattern.compile("\\s*" + PLACE + "(?:\\s+to\\s+" + PLACE + ")?\\s*");
  private static final Pattern STEP =
      Pattern.compile(
          "(?:\\.\\s*(?:([A-Za-z_]\\w*)|"
              + QUOTED
              + "|(\\*))|\\[\\s*(?:(\\*)|([^\\]]*))\\s*])\\s*");

  /** Stands for the last element of an array. */
  private static final int LAST = -1;

  /** One accessor. */
  sealed interface Step {}

  /** A member of an object, or with no key, all of them. */
  record Member(@Nullable String key) implements Step {}

  /** Elements of an array, or with no ranges, all of them. */
  record Elements(List<Range> ranges) implements Step {}

  /** Both ends are in it. */
  record Range(int from, int to) {}

  /**
   * Reads one.
   *
   * @throws IllegalArgumentException if it is wrong or not supported
   */
  public static SqlJsonPath parse(String path) {
    Matcher start = START.matcher(path);
    if (!start.lookingAt()) {
      throw refusal(path);
    }
    List<Step> steps = new ArrayList<>();
    Matcher step = STEP.matcher(path);
    for (int at = start.end(); at < path.length(); at = step.end()) {
      if (!step.region(at, path.length()).lookingAt()) {
        throw refusal(path);
      }
      String quoted = step.group(2);
      if (step.group(4) != null) {
        steps.add(new Elements(List.of()));
      } else if (step.group(5) != null) {
        steps.add(
            new Elements(
                Stream.of(step.group(5).split(",", -1)).map(each -> rangeOf(each, path)).toList()));
      } else {
        steps.add(new Member(quoted == null ? step.group(1) : quoted.replace("\"\"", "\"")));
      }
    }
    return new SqlJsonPath(start.group(1).equals("lax"), steps);
  }

  private static Range rangeOf(String text, String path) {
    Matcher range = RANGE.matcher(text);
    if (!range.matches()) {
      throw refusal(path);
    }
    return new Range(placeOf(range.group(1)), placeOf(range.group(range.group(2) == null ? 1 : 2)));
  }

  private static int placeOf(String text) {
    return text.equals("last") ? LAST : Integer.parseInt(text);
  }

  private static IllegalArgumentException refusal(String path) {
    return new IllegalArgumentException(
        "'"
            + path
            + "' is not a path such as 'lax $.items[0 to last].\"unit price\"'. Filters, methods"
            + " and arithmetic are not supported");
  }

  /**
   * The items that it finds in lists, maps and scalars, or null if it is strict and does not fit.
   */
  @Nullable List<@Nullable Object> find(@Nullable Object document) {
    List<@Nullable Object> items = Collections.singletonList(document);
    for (Step step : steps) {
      List<@Nullable Object> next = new ArrayList<>();
      for (Object item : items) {
        boolean fits =
            switch (step) {
              case Member(String key) -> addMembers(item, key, isLax, next);
              case Elements(List<Range> ranges) -> addElements(item, ranges, next);
            };
        if (!fits && !isLax) {
          return null;
        }
      }
      items = next;
    }
    return items;
  }

  private static boolean addMembers(
      @Nullable Object item, @Nullable String key, boolean unwraps, List<@Nullable Object> out) {
    if (unwraps && item instanceof List<?> array) {
      array.forEach(element -> addMembers(element, key, false, out));
    } else if (item instanceof Map<?, ?> object && (key == null || object.containsKey(key))) {
      out.addAll(key == null ? object.values() : Collections.singletonList(object.get(key)));
      return true;
    }
    return false;
  }

  private boolean addElements(
      @Nullable Object item, List<Range> ranges, List<@Nullable Object> out) {
    List<?> array = item instanceof List<?> list ? list : Collections.singletonList(item);
    boolean fits = item instanceof List;
    if (ranges.isEmpty()) {
      out.addAll(array);
    }
    for (Range range : ranges) {
      int from = range.from == LAST ? array.size() - 1 : range.from;
      int to = range.to == LAST ? array.size() - 1 : range.to;
      fits &= from >= 0 && from <= to && to < array.size();
      for (int at = Math.max(from, 0); at <= Math.min(to, array.size() - 1); at++) {
        out.add(array.get(at));
      }
    }
    return fits;
  }
}
