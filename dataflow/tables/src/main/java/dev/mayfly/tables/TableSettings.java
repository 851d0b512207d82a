package dev.mayfly.tables;

import dev.mayfly.formats.parquet.PageCodec;
import dev.mayfly.tables.metadata.DeclaredUpkeep;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Those of Iceberg's table properties that users may set. */
public final class TableSettings {
  /** How the files that are written from now on are compressed. */
  public static final String CODEC = "write.parquet.compression-codec";

  /** The values that each may have. It has the first unless it is set. */
  private static final SortedMap<String, List<String>> VALUES = new TreeMap<>();

  static {
    VALUES.put(
        CODEC,
        Stream.of(PageCodec.values()).map(codec -> codec.name().toLowerCase(Locale.ROOT)).toList());
    VALUES.put(DeclaredUpkeep.COMPACTION, List.of("false", "true"));
    VALUES.put(DeclaredUpkeep.RETENTION, List.of(DeclaredUpkeep.FOREVER));
    for (RowChange change : RowChange.values()) {
      VALUES.put(change.property(), List.of(RowChange.COPY_ON_WRITE, RowChange.MERGE_ON_READ));
    }
  }

  private TableSettings() {}

  public static Set<String> names() {
    return Collections.unmodifiableSet(VALUES.keySet());
  }

  /** The values that a property may have, or none if it is no setting. */
  public static List<String> valuesOf(String property) {
    return VALUES.getOrDefault(property, List.of());
  }

  /** A retention may also be any age. */
  public static boolean allows(String property, String value) {
    return valuesOf(property).contains(value)
        || (property.equals(DeclaredUpkeep.RETENTION)
            && DeclaredUpkeep.retentionOf(value).isPresent());
  }

  /** The settings among a table's properties, but for those that change nothing. */
  static Map<String, String> of(Map<String, String> properties) {
    Map<String, String> settings = new TreeMap<>(properties);
    settings
        .entrySet()
        .removeIf(
            each ->
                !allows(each.getKey(), each.getValue())
                    || valuesOf(each.getKey()).indexOf(each.getValue()) == 0);
    return settings;
  }

  /** Another engine may ask for one that Mayfly does not write. */
  static PageCodec codecOf(Map<String, String> properties) {
    return Stream.of(PageCodec.values())
        .filter(codec -> codec.name().equalsIgnoreCase(properties.get(CODEC)))
        .findFirst()
        .orElse(PageCodec.ZSTD);
  }
}
