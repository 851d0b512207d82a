package dev.mayfly.protocol;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The key {@code _mayfly/receipts/MARKER-JOB}, which {@link #toString} spells. A new marker comes
 * before each seal, so a job's receipt sorts after those of all the results that it read.
 */
public record ReceiptKey(long marker, String job) {
  public static final String PREFIX = Layout.ROOT + "receipts/";
  private static final Pattern FORM = Pattern.compile(Pattern.quote(PREFIX) + "(\\d{12})-(\\w+)");

  /** Reads a key, if it names a receipt. */
  public static Optional<ReceiptKey> parse(String key) {
    Matcher parts = FORM.matcher(key);
    return parts.matches()
        ? Optional.of(new ReceiptKey(Long.parseLong(parts.group(1)), parts.group(2)))
        : Optional.empty();
  }

  @Override
  public String toString() {
    return String.format(Locale.ROOT, "%s%012d-%s", PREFIX, marker, job);
  }
}
