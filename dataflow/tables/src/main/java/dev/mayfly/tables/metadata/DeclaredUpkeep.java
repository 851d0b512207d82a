package dev.mayfly.tables.metadata;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;

/**
 * What a table's owner has asked the cluster to do by itself.
 *
 * @param retention how long snapshots are kept. Without one, they are kept for good
 */
public record DeclaredUpkeep(boolean compacts, Optional<Duration> retention) {
  public static final String COMPACTION = "auto_optimize";
  public static final String RETENTION = "snapshot_retention";
  public static final String FOREVER = "forever";

  private static final Pattern AGE = Pattern.compile("([1-9]\\d{0,5})([smhd])");
  private static final Map<String, Long> SECONDS =
      Map.of("s", 1L, "m", 60L, "h", 3_600L, "d", 86_400L);

  public static DeclaredUpkeep of(Map<String, String> properties) {
    return new DeclaredUpkeep(
        "true".equals(properties.get(COMPACTION)),
        retentionOf(properties.getOrDefault(RETENTION, FOREVER)));
  }

  /** Empty unless the text is an age such as {@code 7d}. */
  public static Optional<Duration> retentionOf(String text) {
    Matcher age = AGE.matcher(text);
    return age.matches()
        ? Optional.of(
            Duration.ofSeconds(
                Long.parseLong(age.group(1)) * Objects.requireNonNull(SECONDS.get(age.group(2)))))
        : Optional.empty();
  }

  public boolean isAny() {
    return compacts || retention.isPresent();
  }

  /**
   * The end of a head's key. The leader never parses a head, and knows by this which tables to
   * offer for upkeep.
   */
  public static String extensionOf(TableMetadata head) {
    return of(head.properties()).isAny() ? "upkeep.metadata.json" : "metadata.json";
  }
}
