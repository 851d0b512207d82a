package dev.mayfly.scheduler.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A worker's memory as people write it, such as {@code 512MB} or {@code 2GB}. */
public final class MemorySizes {
  private static final int MB_PER_GB = 1024;
  private static final int LEAST_MB = 128;
  private static final Pattern TEXT = Pattern.compile("(?i)(\\d{1,6}(?:\\.\\d{1,3})?) ?([MG])B");

  private MemorySizes() {}

  /** Returns the megabytes. As on Lambda, a gigabyte has 1,024. */
  public static int parse(String text) {
    Matcher parts = TEXT.matcher(text.strip());
    double megabytes =
        parts.matches()
            ? Double.parseDouble(parts.group(1))
                * (parts.group(2).equalsIgnoreCase("G") ? MB_PER_GB : 1)
            : 0;
    if (megabytes < LEAST_MB) {
      throw new IllegalArgumentException(
          "'%s' is not a worker's size, such as 512MB or 2GB, of at least %dMB"
              .formatted(text, LEAST_MB));
    }
    return (int) megabytes;
  }

  public static String format(int megabytes) {
    return megabytes % MB_PER_GB == 0 ? megabytes / MB_PER_GB + "GB" : megabytes + "MB";
  }
}
