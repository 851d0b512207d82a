package dev.mayfly.benchmarks.harness;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads sizes such as {@code 3.6TB}, in powers of 1,000. */
public final class Sizes implements ITypeConverter<Long> {
  private static final Pattern SIZE = Pattern.compile("([0-9]{1,6}(?:\\.[0-9]+)?) ?([KMGT])B?");
  private static final List<String> UNITS = List.of("", "K", "M", "G", "T");

  @Override
  public Long convert(String text) {
    Matcher size = SIZE.matcher(text.toUpperCase(Locale.ROOT));
    if (!size.matches()) {
      throw new TypeConversionException("a size is like 310KB, 448GB or 3.6TB, not '" + text + "'");
    }
    return new BigDecimal(size.group(1))
        .movePointRight(3 * UNITS.indexOf(size.group(2)))
        .longValue();
  }
}
