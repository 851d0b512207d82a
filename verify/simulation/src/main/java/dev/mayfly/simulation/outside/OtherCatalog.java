package dev.mayfly.simulation.outside;

import com.google.protobuf.ByteString;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One table of another catalog, which checks what Iceberg's does, and the engine that also writes
 * it.
 */
final class OtherCatalog {
  static final String UUID = "00000000-0000-0000-0000-000000000001";

  /** What stands for a snapshot. */
  record Entry(long id, long parent, long number) {}

  /** What a load shows. */
  record Metadata(
      List<Entry> snapshots, long current, long lastNumber, long schema, String property) {}

  final Bucket files;

  private final World world;
  private final List<Entry> snapshots = new ArrayList<>();
  private final Set<String> named = new HashSet<>();
  private final List<Request> applied = new ArrayList<>();
  private final Map<String, Integer> adoptionsAtLoad = new HashMap<>();
  private long current;
  private long lastNumber;
  private long schema;
  private String property = "";
  private long ids;
  private int adoptions;

  OtherCatalog(World world) {
    this.world = world;
    files = new Bucket(world);
    files.watch(
        new Bucket.Watcher() {
          @Override
          public void putting(String key, ByteString bytes) {}

          @Override
          public void deleting(String key) {
            world.reach(Branch.OUTSIDE_FILE_SWEPT);
            Invariant.NOTHING_NEEDED_IS_DELETED.require(
                !named.contains(key), () -> key + " was deleted, though a request names it");
          }
        });
  }

  long newId() {
    return ++ids;
  }

  Metadata load() {
    return new Metadata(List.copyOf(snapshots), current, lastNumber, schema, property);
  }

  /** A gateway has been given this request, and may send it at any time. */
  void mayBeSent(Request request) {
    named.addAll(request.files());
  }

  /**
   * Applies a request if it may. Like Iceberg, it does not check the number of a first snapshot.
   */
  void receive(Request request) {
    if (request.parent() != current
        || request.schema() != schema
        || (request.parent() != 0 && request.number() <= lastNumber)) {
      return;
    }
    add(new Entry(request.snapshot(), request.parent(), request.number()));
    if (request.mark().isEmpty()) {
      return;
    }
    world.note(() -> "the other catalog applies " + request);
    property = request.mark();
    applied.add(request);
    // An administrator who adopts a lost commit answers for the keys that went with it.
    Integer before = adoptionsAtLoad.put(request.load(), adoptions);
    Invariant.A_KEY_COMMITS_ONCE.require(
        before == null || before < adoptions, () -> request.load() + " was loaded twice");
    Invariant.EXACT_OUTPUT.require(
        request.files().stream()
            .allMatch(file -> files.get(file).isPresent() || files.wasDamaged(file)),
        () -> request + " lacks a file");
  }

  private void add(Entry snapshot) {
    snapshots.add(snapshot);
    current = snapshot.id();
    lastNumber = snapshot.number();
  }

  void noteAdoption() {
    adoptions++;
  }

  List<Request> applied() {
    return List.copyOf(applied);
  }

  /** The other engine appends, rolls back, expires and changes the schema, until the calm. */
  void meddle(int meanPauseMs) {
    if (!world.isStormy()) {
      return;
    }
    switch (world.between(0, 7)) {
      case 0, 1 ->
          current =
              snapshots.isEmpty()
                  ? 0
                  : snapshots.get(Math.max(0, snapshots.size() - world.between(1, 3))).id();
      case 2 -> snapshots.removeIf(each -> each.id() != current);
      case 3 -> schema = 1 - schema;
      default -> add(new Entry(newId(), current, lastNumber + 1));
    }
    world.note(() -> "the other engine leaves " + load());
    world.after(world.between(1, 2 * meanPauseMs), () -> meddle(meanPauseMs));
  }
}
