package dev.mayfly.api.data;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Numbers time zones. An offset's key is its seconds, so that of UTC is zero. A region's is the
 * hash of its name, on which workers agree even if one knows more regions. Only running jobs store
 * keys.
 */
public final class ZoneKeys {
  private static final int GREATEST_OFFSET = 18 * 3600;

  /** Loads only when it is needed. */
  private static final class Regions {
    static final Map<Integer, String> NAMES =
        ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toUnmodifiableMap(ZoneKeys::ofRegion, name -> name));
  }

  private ZoneKeys() {}

  /** A region whose offset has never changed counts as that offset. */
  public static int of(ZoneId zone) {
    return zone.normalized() instanceof ZoneOffset offset
        ? offset.getTotalSeconds()
        : ofRegion(zone.getId());
  }

  /** The hash of a short name, such as GB, would be taken for an offset. */
  private static int ofRegion(String name) {
    return (name.hashCode() & Integer.MAX_VALUE) | (1 << 30);
  }

  /** Whether a key is the seconds of an offset. */
  public static boolean isOffset(int key) {
    return key >= -GREATEST_OFFSET && key <= GREATEST_OFFSET;
  }

  public static ZoneId zone(int key) {
    return isOffset(key)
        ? ZoneOffset.ofTotalSeconds(key)
        : ZoneId.of(Objects.requireNonNull(Regions.NAMES.get(key), "this JDK lacks a time zone"));
  }

  /** The zone as SQL names it. */
  public static String name(int key) {
    return key == 0 ? "UTC" : zone(key).getId();
  }
}
