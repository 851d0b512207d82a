package dev.mayfly.tables.rest;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.stream.Stream;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.util.JsonUtil;

/** A table's metadata as its catalog gave it. Most questions need none of Iceberg's classes. */
public final class LoadedTable {
  private final byte[] bytes;
  private final JsonNode json;

  public LoadedTable(byte[] bytes) throws IOException {
    this.bytes = bytes.clone();
    json = JsonUtil.mapper().readTree(bytes);
  }

  public byte[] bytes() {
    return bytes.clone();
  }

  public boolean hasUuid(String uuid) {
    return json.path("table-uuid").asText().equalsIgnoreCase(uuid);
  }

  public int format() {
    return json.path("format-version").asInt();
  }

  /** Empty if it is not set. */
  public String property(String name) {
    return json.path("properties").path(name).asText("");
  }

  /** The values of the properties whose names begin so. */
  public Stream<String> propertiesFrom(String start) {
    return json.path("properties")
        .propertyStream()
        .filter(each -> each.getKey().startsWith(start))
        .map(each -> each.getValue().asText());
  }

  public boolean hasSnapshot() {
    return currentSnapshot() != -1;
  }

  long currentSnapshot() {
    return json.path("refs")
        .path(SnapshotRef.MAIN_BRANCH)
        .path("snapshot-id")
        .asLong(json.path("current-snapshot-id").asLong(-1));
  }

  JsonNode path(String field) {
    return json.path(field);
  }

  TableMetadata parsed() {
    return TableMetadataParser.fromJson(new String(bytes, StandardCharsets.UTF_8));
  }
}
