package dev.mayfly.formats;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog.HiddenFiles;
import dev.mayfly.api.task.Finding.Allowance;
import dev.mayfly.formats.TableOptions.MissingColumns;
import dev.mayfly.formats.TableOptions.Treatment;
import dev.mayfly.formats.file.FileKind.Compression;
import dev.mayfly.formats.file.FileKind.Syntax;
import java.math.BigDecimal;
import java.nio.charset.Charset;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks a table's options. Each is removed as it is read, so what remains is unknown. */
final class OptionParser {
  private static final int PERCENT_TO_BILLIONTHS = 7;

  private static final Map<String, String> SYNONYMS =
      Map.of("json", "jsonl", "ndjson", "jsonl", "gz", "gzip", "zst", "zstd");

  private final Map<String, String> unread = new TreeMap<>();
  private final List<String> known = new ArrayList<>();

  OptionParser(Map<String, String> options) {
    for (Map.Entry<String, String> option : options.entrySet()) {
      String name = option.getKey().toLowerCase(Locale.ROOT);
      if (unread.put(name, option.getValue()) != null) {
        throw new BadInputException("The table option " + name + " is given twice.");
      }
    }
  }

  TableOptions parse() {
    Set<String> given = Set.copyOf(unread.keySet());
    TableOptions options =
        new TableOptions(
            choice("format", Syntax.values()).orElse(null),
            choice("compression", Compression.values()).orElse(null),
            choice("hidden_files", HiddenFiles.values()).orElse(HiddenFiles.AUTO),
            !differs("header", "true", "false"),
            character("separator", null),
            character("quote", '"'),
            given.contains("quote"),
            character("escape", null),
            character("comment", null),
            number("skip_rows", 0, 1_000_000),
            take("null_text"),
            encoding(),
            pattern("date_format"),
            pattern("timestamp_format"),
            zones(take("time_zones")),
            differs("decimal_separator", ".", ",") ? ',' : '.',
            character("thousands_separator", null),
            differs("excess_digits", "error", "round"),
            differs("infinite_times", "error", "clamp"),
            choice("missing_columns", MissingColumns.values()).orElse(MissingColumns.ERROR),
            differs("blank_lines", "auto", "skip"),
            choice("empty_rows", Treatment.values()).orElse(Treatment.AUTO),
            choice("repeated_headers", Treatment.values()).orElse(Treatment.AUTO),
            number("max_quoted_size", 1 << 20, TableOptions.MAX_RECORD_SIZE),
            allowance("max_bad_records"),
            unread.remove(TableOptions.INFERRED) != null,
            unread.remove(TableOptions.CUTS_TIMES) != null,
            unread.remove(TableOptions.LOADS) != null,
            unread.remove(TableOptions.HAD_ITS_COLUMNS) != null,
            unread.remove(TableOptions.OWN_BUCKET),
            textUses());
    unread.remove(TableOptions.HIDES_ROWS);
    if (!unread.isEmpty()) {
      throw new BadInputException(
          "Unknown table option %s. The options are %s."
              .formatted(String.join(", ", unread.keySet()), String.join(", ", known)));
    }
    Character quote = options.quote();
    if (quote != null && (quote.equals(options.separator()) || quote == ',' || quote <= ' ')) {
      throw refusal("quote", quote.toString(), "neither a separator nor a space");
    }
    Character escape = options.escape();
    if (escape != null && (escape.equals(options.separator()) || escape == ',' || escape <= ' ')) {
      throw refusal("escape", escape.toString(), "neither a separator nor a space");
    }
    for (String name : List.of("escape", "max_quoted_size")) {
      if (quote == null && given.contains(name)) {
        throw new BadInputException(
            "The table option %s has no effect with quote = 'none', since it applies only inside quotes."
                .formatted(name));
      }
    }
    Character comment = options.comment();
    if (comment != null
        && (comment.equals(options.separator())
            || comment.equals(quote)
            || comment == ','
            || comment <= ' ')) {
      throw refusal("comment", comment.toString(), "no separator, quote or space");
    }
    Character thousands = options.thousandsSeparator();
    if (thousands != null && thousands == options.decimalSeparator()) {
      throw refusal("thousands_separator", thousands.toString(), "other than decimal_separator");
    }
    return options;
  }

  private @Nullable String take(String name) {
    known.add(name);
    return unread.remove(name);
  }

  private boolean differs(String name, String usual, String other) {
    String value = take(name);
    if (value != null && !value.equalsIgnoreCase(usual) && !value.equalsIgnoreCase(other)) {
      throw refusal(name, value, "'" + usual + "' or '" + other + "'");
    }
    return other.equalsIgnoreCase(value);
  }

  private <T extends Enum<T>> Optional<T> choice(String name, T[] choices) {
    String value = take(name);
    if (value == null) {
      return Optional.empty();
    }
    String lower = value.toLowerCase(Locale.ROOT);
    List<String> names =
        Arrays.stream(choices).map(each -> each.name().toLowerCase(Locale.ROOT)).toList();
    int index = names.indexOf(SYNONYMS.getOrDefault(lower, lower));
    if (index < 0) {
      throw refusal(name, value, "one of " + String.join(", ", names));
    }
    return Optional.of(choices[index]);
  }

  static Map<String, String> zones(@Nullable String list) {
    // Sorted, so that equal options have equal text in every process.
    Map<String, String> zones = new TreeMap<>();
    for (String entry : list == null ? new String[0] : list.split(",", -1)) {
      int sign = entry.indexOf('=');
      try {
        String zone = ZoneId.of(entry.substring(sign + 1).strip()).getId();
        String name = entry.substring(0, Math.max(0, sign)).strip().toUpperCase(Locale.ROOT);
        if (name.isEmpty()) {
          throw new DateTimeException("The zone has no name");
        }
        zones.put(name, zone);
      } catch (DateTimeException e) {
        throw refusal("time_zones", list, "a list such as 'CST=-06:00,IST=Asia/Kolkata'");
      }
    }
    return Collections.unmodifiableMap(zones);
  }

  private @Nullable Character character(String name, @Nullable Character usual) {
    String value = take(name);
    if (value == null) {
      return usual;
    }
    if (value.equals("\\t") || value.equalsIgnoreCase("tab")) {
      return '\t';
    }
    if (name.equals("quote") && (value.isEmpty() || value.equalsIgnoreCase("none"))) {
      return null;
    }
    if (value.length() != 1 || value.charAt(0) > 126 || "\r\n".contains(value)) {
      throw refusal(name, value, "one ASCII character other than a line break");
    }
    return value.charAt(0);
  }

  private int number(String name, int usual, int most) {
    String value = take(name);
    if (value == null) {
      return usual;
    }
    if (!value.matches("[0-9]{1,9}") || Integer.parseInt(value) > most) {
      throw refusal(name, value, "a whole number from 0 to " + most);
    }
    return Integer.parseInt(value);
  }

  private Allowance allowance(String name) {
    String value = Objects.requireNonNullElse(take(name), "0");
    if (value.matches("[0-9]{1,18}")) {
      return new Allowance(Long.parseLong(value), 0);
    }
    if (!value.matches("(100|[0-9]{1,2}(\\.[0-9]{1,7})?)%")) {
      throw refusal(name, value, "a whole number, or a share of the records such as '0.01%'");
    }
    return new Allowance(
        0,
        new BigDecimal(value.replace("%", ""))
            .movePointRight(PERCENT_TO_BILLIONTHS)
            .longValueExact());
  }

  private String encoding() {
    String value = take("encoding");
    try {
      return value == null ? "UTF-8" : Charset.forName(value).name();
    } catch (IllegalArgumentException e) {
      throw refusal("encoding", value, "a charset such as UTF-8, UTF-16 or windows-1252");
    }
  }

  private @Nullable String pattern(String name) {
    String value = take(name);
    if (value == null) {
      return null;
    }
    String expected = "a java.time pattern such as 'dd/MM/yyyy' or 'M/d/yyyy HH:mm:ss'";
    if (value.contains("%")) {
      throw refusal(name, value, expected);
    }
    try {
      var _ = DateTimeFormatter.ofPattern(value, Locale.ENGLISH);
    } catch (IllegalArgumentException e) {
      throw refusal(name, value, expected + " (" + e.getMessage() + ")");
    }
    return value;
  }

  private static BadInputException refusal(String name, @Nullable String value, String expected) {
    return new BadInputException(
        "The table option %s is '%s', but must be %s.".formatted(name, value, expected));
  }

  private Map<String, String> textUses() {
    Map<String, String> uses = new HashMap<>(unread);
    uses.keySet().removeIf(name -> !name.startsWith(TextUse.PREFIX));
    unread.keySet().removeAll(uses.keySet());
    return Map.copyOf(uses);
  }
}
