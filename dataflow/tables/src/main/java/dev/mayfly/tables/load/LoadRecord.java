package dev.mayfly.tables.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.listing.KeyRange;
import dev.mayfly.tables.metadata.MetadataFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * The files that a table has had, as of one snapshot. That names it in its summary, and each later
 * snapshot does too, until a load gives it another.
 *
 * @param location null if the table has no record
 * @param sources a tag for each location that a load has read, and for each way in which that gave
 *     rows
 */
public record LoadRecord(@Nullable String location, List<Part> parts, List<String> sources) {
  /** In a snapshot's summary, the location of its record. */
  public static final String SUMMARY = "mayfly.loads";

  static final String TOO_NEW =
      "A later release of Mayfly has written the table's record of loaded files.";

  private static final int FORMAT = 1;
  private static final LoadRecord NONE = new LoadRecord(null, List.of(), List.of());

  /** What a record gains. */
  public record Addition(List<Part> parts, List<String> sources) {
    /** How many files had their rows loaded. */
    public long taken() {
      return parts.stream().mapToLong(Part::taken).sum();
    }
  }

  /** As it is stored. */
  record Root(int format, List<Part> parts, List<String> sources) {}

  public static @Nullable String locationIn(@Nullable Snapshot snapshot) {
    return snapshot == null ? null : snapshot.summary().get(SUMMARY);
  }

  public static LoadRecord at(@Nullable String location, FileIO storage) {
    if (location == null) {
      return NONE;
    }
    try (InputStream in = storage.newInputFile(location).newStream()) {
      JsonNode json = JsonUtil.mapper().readTree(in);
      if (json.path("format").asInt() != FORMAT) {
        throw new BadInputException(TOO_NEW);
      }
      Root root = JsonUtil.mapper().treeToValue(json, Root.class);
      return new LoadRecord(location, root.parts, root.sources);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Locations may be made for each hour, so they are not kept in full. */
  static String tagOf(String source) {
    return UUID.nameUUIDFromBytes(source.getBytes(UTF_8)).toString().substring(0, 13);
  }

  /** Whether a load has read a location. */
  public boolean knows(String source) {
    return sources.contains(tagOf(source));
  }

  /** What it has and an earlier one lacks. A part that others were merged into counts whole. */
  public Addition since(LoadRecord earlier) {
    Set<Part> before = Set.copyOf(earlier.parts);
    return new Addition(parts.stream().filter(part -> !before.contains(part)).toList(), sources);
  }

  /** A name that both have, if there is one. */
  public static Optional<String> sharedName(Addition own, Addition other, FileSource source)
      throws IOException {
    var reader = new PartReader(source);
    for (Part part : own.parts) {
      if (other.parts.stream().anyMatch(each -> each.overlaps(part.first(), part.last()))) {
        List<LoadedFile> files = reader.entries(part);
        Optional<String> shared =
            new NameSearch(files, reader).in(other.parts).keySet().stream().min(KeyRange::compare);
        if (shared.isPresent()) {
          return shared;
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Stores the next record.
   *
   * @param merges whether it may merge small parts, which a transaction's private record does not
   */
  public LoadRecord plus(
      Addition more, long timeMs, boolean merges, TaskContext context, FileIO storage)
      throws IOException {
    List<Part> all = new ArrayList<>(merges ? PartMerger.tidied(parts, context) : parts);
    more.parts.forEach(part -> all.add(part.loadedAt(timeMs)));
    List<String> known = Stream.concat(sources.stream(), more.sources.stream()).distinct().toList();
    OutputFile root = storage.newOutputFile("loads.json");
    try (OutputStream out = root.create()) {
      out.write(JsonUtil.mapper().writeValueAsBytes(new Root(FORMAT, all, known)));
    }
    return new LoadRecord(root.location(), all, known);
  }

  /** The keys of all its objects. */
  public Stream<String> keys() {
    return Stream.concat(
        Stream.ofNullable(location).map(MetadataFiles::keyOf), parts.stream().flatMap(Part::keys));
  }

  /** The keys of the objects that only the records of the snapshots that go have. */
  public static Set<String> keysOnlyIn(
      List<Snapshot> snapshots, Set<Long> staying, FileIO storage) {
    Set<String> going = new HashSet<>();
    Set<String> kept = new HashSet<>();
    for (Snapshot each : snapshots) {
      Optional.ofNullable(locationIn(each))
          .ifPresent((staying.contains(each.snapshotId()) ? kept : going)::add);
    }
    going.removeAll(kept);
    Set<String> keys = keysIn(going, storage).collect(Collectors.toCollection(TreeSet::new));
    keysIn(going.isEmpty() ? Set.of() : kept, storage).forEach(keys::remove);
    return keys;
  }

  private static Stream<String> keysIn(Set<String> locations, FileIO storage) {
    return locations.stream()
        .gather(Gatherers.mapConcurrent(PartReader.SMALL_REQUESTS, each -> at(each, storage)))
        .flatMap(LoadRecord::keys);
  }
}
