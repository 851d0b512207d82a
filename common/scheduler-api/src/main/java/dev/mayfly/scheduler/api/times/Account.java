package dev.mayfly.scheduler.api.times;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;

/**
 * What one attempt did, or several together.
 *
 * @param micros the parts that are not zero. Those of an attempt that has ended add up to its time
 * @param otherCoresMicros processor time beyond those parts, which further cores gave meanwhile
 * @param bytesIn from storage, with code and state
 * @param fileBytes the part of those that came from the job's input files
 * @param rowsIn what its scans and exchanges delivered, after any filter that a scan applied
 */
public record Account(
    Map<Part, Long> micros,
    long otherCoresMicros,
    long bytesIn,
    long fileBytes,
    long bytesOut,
    long rowsIn,
    long rowsOut) {
  public static final Account NONE = new Account(Map.of(), 0, 0, 0, 0, 0, 0);

  public Account {
    Map<Part, Long> ordered = new EnumMap<>(Part.class);
    ordered.putAll(micros);
    ordered.values().removeIf(time -> time == 0);
    micros = Collections.unmodifiableMap(ordered);
  }

  /** The time in these parts together. */
  public long microsIn(Part... parts) {
    long sum = 0;
    for (Part part : parts) {
      sum += micros.getOrDefault(part, 0L);
    }
    return sum;
  }

  public long wholeMicros() {
    return microsIn(Part.values());
  }

  public Account plus(Account other) {
    Map<Part, Long> sums = new EnumMap<>(Part.class);
    sums.putAll(micros);
    other.micros.forEach((part, time) -> sums.merge(part, time, Long::sum));
    return new Account(
        sums,
        otherCoresMicros + other.otherCoresMicros,
        bytesIn + other.bytesIn,
        fileBytes + other.fileBytes,
        bytesOut + other.bytesOut,
        rowsIn + other.rowsIn,
        rowsOut + other.rowsOut);
  }

  /** Every figure multiplied by a factor. */
  public Account times(double factor) {
    Map<Part, Long> scaled = new EnumMap<>(Part.class);
    micros.forEach((part, time) -> scaled.put(part, times(time, factor)));
    return new Account(
        scaled,
        times(otherCoresMicros, factor),
        times(bytesIn, factor),
        times(fileBytes, factor),
        times(bytesOut, factor),
        times(rowsIn, factor),
        times(rowsOut, factor));
  }

  private static long times(long figure, double factor) {
    return Math.round((double) figure * factor);
  }

  /**
   * The same over a whole time. What it lacks goes to one part. If it has too much, as by another
   * clock it may, its parts shrink alike.
   */
  public Account fittedTo(long wholeMicros, Part rest) {
    long own = wholeMicros();
    if (own == wholeMicros) {
      return this;
    }
    Map<Part, Long> fitted = new EnumMap<>(Part.class);
    double factor = Math.min(1, (double) wholeMicros / (double) Math.max(1, own));
    micros.forEach((part, time) -> fitted.put(part, (long) ((double) time * factor)));
    long lacking = wholeMicros - fitted.values().stream().mapToLong(Long::longValue).sum();
    fitted.merge(rest, Math.max(0, lacking), Long::sum);
    return new Account(fitted, otherCoresMicros, bytesIn, fileBytes, bytesOut, rowsIn, rowsOut);
  }
}
