package dev.mayfly.tables;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.exchange.PartKeeper;
import dev.mayfly.operators.exchange.StoredSegment;
import dev.mayfly.operators.planner.LastRewrite;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.operators.planner.inputs.Listings;
import dev.mayfly.operators.reuse.Reuse;
import dev.mayfly.operators.reuse.StoredParts;
import dev.mayfly.operators.reuse.TableUse;
import dev.mayfly.tables.commit.EngineBuild;
import dev.mayfly.tables.commit.ViewCommit;
import dev.mayfly.tables.commit.ViewProperties;
import dev.mayfly.tables.metadata.Draft;
import dev.mayfly.tables.metadata.Stamps;
import dev.mayfly.tables.write.WrittenFile;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/** A table that holds the rows of a query, and the parts from which they can be computed again. */
public final class MaterializedView {
  private static final int CONCURRENT_CHECKS = 64;
  private static final String LOST = "the stored ones are lost or damaged";

  /** What a refresh runs under, besides its plan. */
  public record Circumstances(String release, ZoneId timeZone, List<Damage> damage) {}

  /**
   * A job's failure on a part of some view. Only a job that reads a part can find it damaged.
   *
   * @param message names the part, unless the job's user may not see why it failed
   */
  public record Damage(String message, Instant at) {
    boolean mayBeOf(StoredSegment segment, Instant stored) {
      return message.contains(PartKeeper.SUFFIX)
          ? message.contains(segment.key())
          : at.isAfter(stored);
    }
  }

  /**
   * A planned refresh.
   *
   * @param changesNothing whether its job would give the rows that the view already has
   */
  public record Refresh(TaskGraph job, List<TableUse> uses, boolean changesNothing) {}

  /** The parts that count, and why there are none for any other cut. */
  private record Earlier(StoredParts parts, String whyNone) {}

  private final Table table;
  private final String definition;

  private MaterializedView(Table table, String definition) {
    this.table = table;
    this.definition = definition;
  }

  /** A new one, whose table is not stored yet. Its first refresh creates it. */
  public static MaterializedView define(Table table, String definition) {
    return new MaterializedView(table, definition);
  }

  public static MaterializedView of(Table stored) {
    return new MaterializedView(
        stored,
        Objects.requireNonNull(stored.metadata.properties().get(ViewProperties.DEFINITION)));
  }

  public String definition() {
    return definition;
  }

  /** Plans the first of several ways to compute its rows that fits a job. */
  public Refresh refresh(
      Stream<Plan> ways, Circumstances now, Tuning tuning, Catalog catalog, Costs costs)
      throws IOException {
    ExecutorService threads =
        Executors.newFixedThreadPool(CONCURRENT_CHECKS + 1, Thread.ofVirtual().factory());
    try {
      // The stored parts are checked while the inputs are listed.
      Future<Earlier> checked = threads.submit(() -> earlier(now, catalog, threads));
      return refresh(ways, checked, now, tuning, catalog, costs);
    } finally {
      threads.shutdownNow();
    }
  }

  private Refresh refresh(
      Stream<Plan> ways,
      Future<Earlier> checked,
      Circumstances now,
      Tuning tuning,
      Catalog catalog,
      Costs costs)
      throws IOException {
    List<Reuse> tried = new ArrayList<>();
    LastRewrite reusing =
        (plan, inputs) -> {
          Earlier earlier = Listings.await(checked);
          var reuse =
              new Reuse(
                  plan, inputs, earlier.parts(), earlier.whyNone(), table.layout().isArranged());
          tried.add(reuse);
          IntoView view = destination(now, reuse);
          return new LastRewrite.Result(view.withKeys(reuse.plan()), view);
        };
    TaskGraph job =
        Planner.planRewriting(
            ways.map(rows -> new Output(rows, WrittenFile.EXTENSION).tuned(tuning)),
            reusing,
            catalog,
            costs);
    return new Refresh(job, tried.getLast().uses(), tried.getLast().changesNothing());
  }

  /**
   * The head that a refresh commits if it changes nothing. Its key must end in {@code
   * .metadata.json}.
   */
  public byte[] confirmedHead() {
    return Draft.json(
        Stamps.changing(
            table.metadata,
            head ->
                TableMetadata.buildFrom(head)
                    .setPreviousFileLocation(null)
                    .setProperties(
                        Map.of(ViewProperties.CONFIRMATION, UUID.randomUUID().toString()))
                    .discardChanges()
                    .build()));
  }

  private IntoView destination(Circumstances now, Reuse reuse) {
    TableMetadata metadata = table.metadata;
    boolean isNew = metadata.currentSnapshot() == null;
    return new IntoView(
        table.layout(),
        reuse.hasLayers(),
        new ViewCommit(
            table.name,
            table.bucket,
            isNew ? TableMetadataParser.toJson(metadata) : null,
            isNew ? null : metadata.currentSnapshot().snapshotId(),
            Map.of(
                ViewProperties.DEFINITION,
                definition,
                ViewProperties.RELEASE,
                now.release(),
                ViewProperties.CONFIRMATION,
                metadata.property(ViewProperties.CONFIRMATION, ""),
                ViewProperties.TIME_ZONE,
                now.timeZone().getId()),
            reuse.parts(),
            0));
  }

  private Earlier earlier(Circumstances now, Catalog catalog, ExecutorService threads)
      throws IOException {
    Map<String, String> properties = table.metadata.properties();
    String index = properties.get(ViewProperties.INDEX);
    if (index == null) {
      return new Earlier(StoredParts.NONE, "the view is new");
    } else if (!EngineBuild.after(now.release()).equals(properties.get(ViewProperties.RELEASE))) {
      return new Earlier(StoredParts.NONE, "another build of Mayfly stored them");
    } else if (!now.timeZone().getId().equals(properties.get(ViewProperties.TIME_ZONE))) {
      return new Earlier(StoredParts.NONE, "they were computed in another time zone");
    }
    StoredParts all = readIndex(index, catalog);
    if (all == null) {
      return new Earlier(StoredParts.NONE, LOST);
    }
    Set<String> lost = lostAmong(all, now.damage(), catalog, threads);
    return new Earlier(
        all.without(segment -> lost.contains(segment.key())),
        lost.isEmpty() ? "its columns, its plan or a time in that plan have changed" : LOST);
  }

  private static @Nullable StoredParts readIndex(String property, Catalog catalog)
      throws IOException {
    String[] words = property.split(" ", 3);
    InputFile file = new InputFile(words[2], Long.parseLong(words[0]), "");
    try (InputStream in = catalog.read(file, 0, file.size())) {
      byte[] bytes = in.readAllBytes();
      CRC32C checksum = new CRC32C();
      checksum.update(bytes);
      return (int) checksum.getValue() == Integer.parseInt(words[1])
          ? StoredParts.decode(bytes)
          : null;
    } catch (BadInputException gone) {
      return null;
    }
  }

  private Set<String> lostAmong(
      StoredParts all, List<Damage> damage, Catalog catalog, ExecutorService threads) {
    Instant stored = Instant.ofEpochMilli(table.metadata.currentSnapshot().timestampMillis());
    Set<String> lost =
        all.segments().stream()
            .filter(each -> damage.stream().anyMatch(known -> known.mayBeOf(each, stored)))
            .map(StoredSegment::key)
            .collect(Collectors.toCollection(HashSet::new));
    Map<String, Future<Boolean>> looks = new HashMap<>();
    Stream.concat(all.segments().stream(), all.data().stream())
        .filter(each -> !lost.contains(each.key()))
        .forEach(each -> looks.put(each.key(), threads.submit(() -> isThere(each, catalog))));
    looks.entrySet().stream()
        .filter(look -> !Listings.await(look.getValue()))
        .forEach(look -> lost.add(look.getKey()));
    return lost;
  }

  private static boolean isThere(StoredSegment segment, Catalog catalog) throws IOException {
    try (InputStream in =
        catalog.read(new InputFile(segment.key(), segment.size(), ""), segment.size() - 1, 1)) {
      return in.read() >= 0;
    } catch (BadInputException gone) {
      return false;
    }
  }
}
