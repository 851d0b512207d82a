package dev.mayfly.tables.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.mayfly.api.task.TableCommit;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * A request that adds one snapshot to a table's main branch. A catalog refuses a snapshot that has
 * a parent unless its sequence number is new. So the request applies at most once, however often
 * and late it arrives, and never after another commit has taken that number.
 */
public final class SnapshotRequest {
  private static final String NUMBER = "sequence-number";
  private static final String ID = "snapshot-id";
  private static final String PARENT = "parent-snapshot-id";
  private static final String SCHEMA = "current-schema-id";
  private static final String SPEC = "default-spec-id";
  private static final List<String> RETENTION =
      List.of("min-snapshots-to-keep", "max-snapshot-age-ms", "max-ref-age-ms");

  /** What a table's metadata shows of a request. */
  public enum Fate {
    APPLIED,
    /** Another commit has its number. */
    OVERTAKEN,
    /** Its number is used, and the snapshot that used it has expired. */
    HIDDEN,
    /** It would apply now. */
    OPEN,
    /** It would be refused now, but could apply after a roll-back or a change of the definition. */
    BLOCKED
  }

  private final String uuid;
  private final JsonNode snapshot;
  private final int schema;
  private final int spec;

  /** The branch's settings, which a request resets unless it repeats them. */
  private final JsonNode branch;

  private final TableCommit.@Nullable Mark mark;

  private SnapshotRequest(
      String uuid,
      JsonNode snapshot,
      int schema,
      int spec,
      JsonNode branch,
      TableCommit.@Nullable Mark mark) {
    this.uuid = uuid;
    this.snapshot = snapshot;
    this.schema = schema;
    this.spec = spec;
    this.branch = branch;
    this.mark = mark;
  }

  /**
   * The request for the snapshot that follows a table's current one.
   *
   * @param mark null only for a snapshot that changes no row
   */
  public static SnapshotRequest of(
      TableMetadata base, Snapshot next, TableCommit.@Nullable Mark mark) {
    SnapshotRef main = base.ref(SnapshotRef.MAIN_BRANCH);
    if (next.sequenceNumber() != base.lastSequenceNumber() + 1
        || (main == null
            ? next.parentId() != null || mark != null
            : !Objects.equals(next.parentId(), main.snapshotId()))) {
      throw new IllegalArgumentException(
          "a snapshot with rows must follow the current one, and take the next sequence number");
    }
    ObjectNode branch = JsonUtil.mapper().createObjectNode();
    if (main != null) {
      branch
          .put(RETENTION.get(0), main.minSnapshotsToKeep())
          .put(RETENTION.get(1), main.maxSnapshotAgeMs())
          .put(RETENTION.get(2), main.maxRefAgeMs());
    }
    try {
      JsonNode snapshot = JsonUtil.mapper().readTree(SnapshotParser.toJson(next, false));
      return new SnapshotRequest(
          base.uuid(), snapshot, base.currentSchemaId(), base.defaultSpecId(), branch, mark);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads bytes back, if they are just what {@link #of} makes for this table and this mark. */
  public static Optional<SnapshotRequest> parse(byte[] bytes, String uuid, TableCommit.Mark mark) {
    JsonNode json;
    try {
      json = JsonUtil.mapper().readTree(bytes);
    } catch (IOException notJson) {
      return Optional.empty();
    }
    JsonNode snapshot = json.at("/updates/0/snapshot");
    var request =
        new SnapshotRequest(
            uuid,
            snapshot,
            json.at("/requirements/2/" + SCHEMA).asInt(),
            json.at("/requirements/3/" + SPEC).asInt(),
            json.at("/updates/1"),
            mark);
    boolean isNumbered =
        snapshot.path(PARENT).isIntegralNumber()
            && snapshot.path(ID).isIntegralNumber()
            && snapshot.path(NUMBER).asLong() > 0;
    return Optional.of(request).filter(_ -> isNumbered && Arrays.equals(request.bytes(), bytes));
  }

  /** A request that changes nothing, and so only shows whether the catalog would deny a commit. */
  public static byte[] probe(String uuid) {
    return bytesOf(requestFor(uuid));
  }

  private static ObjectNode requestFor(String uuid) {
    ObjectNode request = JsonUtil.mapper().createObjectNode();
    request.putArray("requirements").addObject().put("type", "assert-table-uuid").put("uuid", uuid);
    request.putArray("updates");
    return request;
  }

  /** The JSON of a {@code CommitTableRequest}. */
  public byte[] bytes() {
    ObjectNode request = requestFor(uuid);
    ArrayNode needs = request.withArrayProperty("requirements");
    needs
        .addObject()
        .put("type", "assert-ref-snapshot-id")
        .put("ref", SnapshotRef.MAIN_BRANCH)
        .set(ID, snapshot.get(PARENT));
    needs.addObject().put("type", "assert-current-schema-id").put(SCHEMA, schema);
    needs.addObject().put("type", "assert-default-spec-id").put(SPEC, spec);
    ArrayNode updates = request.withArrayProperty("updates");
    updates.addObject().put("action", "add-snapshot").set("snapshot", snapshot);
    ObjectNode move =
        updates
            .addObject()
            .put("action", "set-snapshot-ref")
            .put("ref-name", SnapshotRef.MAIN_BRANCH)
            .put("type", "branch");
    move.set(ID, snapshot.get(ID));
    RETENTION.stream()
        .filter(branch::hasNonNull)
        .forEach(setting -> move.set(setting, branch.get(setting)));
    if (mark != null) {
      updates
          .addObject()
          .put("action", "set-properties")
          .putObject("updates")
          .put(mark.property(), mark.value());
    }
    return bytesOf(request);
  }

  private static byte[] bytesOf(JsonNode request) {
    return request.toString().getBytes(StandardCharsets.UTF_8);
  }

  public String manifestList() {
    return snapshot.path("manifest-list").asText();
  }

  Snapshot parsedSnapshot() {
    return SnapshotParser.fromJson(snapshot.toString());
  }

  /** The metadata must be of the request's own table. */
  public Fate fateIn(LoadedTable table) {
    long number = snapshot.path(NUMBER).asLong();
    boolean taken = false;
    for (JsonNode other : table.path("snapshots")) {
      if (other.path(ID).asLong() == snapshot.path(ID).asLong()) {
        return Fate.APPLIED;
      }

      taken |= other.path(NUMBER).asLong() == number;
    }
    if (mark != null && table.property(mark.property()).equals(mark.value())) {
      return Fate.APPLIED;
    } else if (table.path("last-sequence-number").asLong() >= number) {
      return taken ? Fate.OVERTAKEN : Fate.HIDDEN;
    }
    return table.currentSnapshot() == snapshot.path(PARENT).asLong()
            && table.path(SCHEMA).asInt() == schema
            && table.path(SPEC).asInt() == spec
        ? Fate.OPEN
        : Fate.BLOCKED;
  }
}
