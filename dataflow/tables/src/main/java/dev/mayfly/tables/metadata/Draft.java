package dev.mayfly.tables.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/**
 * A table in memory, to which the library "commits". Only the scheduler's seal changes the real
 * one, so the library never meets a rival or an unknown outcome, and never tries again.
 */
public final class Draft implements TableOperations {
  private final FileIO files;
  private TableMetadata current;

  public Draft(TableMetadata start, FileIO files) {
    // The library can write that codec only with a native one, and readers take any.
    Set<String> snappy =
        Stream.of(TableProperties.MANIFEST_COMPRESSION, TableProperties.AVRO_COMPRESSION)
            .filter(name -> start.property(name, "").equalsIgnoreCase("snappy"))
            .collect(Collectors.toSet());
    this.current =
        snappy.isEmpty()
            ? start
            : TableMetadata.buildFrom(start).removeProperties(snappy).discardChanges().build();
    this.files = files;
  }

  /** What makes the library's updates. */
  public BaseTable table() {
    return new BaseTable(this, "draft", _ -> {});
  }

  /** The bytes of a head. */
  public static byte[] json(TableMetadata metadata) {
    return TableMetadataParser.toJson(metadata).getBytes(UTF_8);
  }

  @Override
  public TableMetadata current() {
    return current;
  }

  @Override
  public TableMetadata refresh() {
    return current;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata changed) {
    current = changed;
  }

  @Override
  public FileIO io() {
    return files;
  }

  @Override
  public String metadataFileLocation(String name) {
    return name;
  }

  /**
   * The library asks for one whenever it adds delete files. Mayfly's own writers name all files.
   */
  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(current.location(), Map.of());
  }
}
