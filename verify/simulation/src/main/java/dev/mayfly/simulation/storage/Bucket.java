package dev.mayfly.simulation.storage;

import com.google.protobuf.ByteString;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The objects, and a memory of all that was ever done to them. */
public final class Bucket {
  /** Told of each change before it happens. */
  public interface Watcher {
    void putting(String key, ByteString bytes);

    void deleting(String key);
  }

  private record Stored(ByteString bytes, long atMs) {}

  private final World world;
  private final NavigableMap<String, Stored> objects = new TreeMap<>();
  private final Map<String, ByteString> written = new HashMap<>();
  private final Map<String, Long> writtenAtMs = new HashMap<>();
  private final Set<String> deleted = new HashSet<>();
  private final Set<String> damaged = new HashSet<>();
  private final List<Watcher> watchers = new ArrayList<>();

  public Bucket(World world) {
    this.world = world;
  }

  /** The objects as they are now, with no watchers. */
  public Bucket copy() {
    Bucket copy = new Bucket(world);
    copy.objects.putAll(objects);
    return copy;
  }

  /** Exchanges disks with another bucket, as an operator might while storage is stopped. */
  public void swapDisks(Bucket other) {
    Map<String, Stored> mine = new TreeMap<>(objects);
    objects.clear();
    objects.putAll(other.objects);
    other.objects.clear();
    other.objects.putAll(mine);
  }

  public void watch(Watcher watcher) {
    watchers.add(watcher);
  }

  public void put(String key, ByteString bytes) {
    ByteString earlier = written.putIfAbsent(key, bytes);
    Invariant.KEYS_ARE_WRITTEN_ONCE.require(
        earlier == null || earlier.equals(bytes), () -> key + " was written with other bytes");
    watchers.forEach(watcher -> watcher.putting(key, bytes));
    objects.put(key, new Stored(bytes, World.EPOCH_MS + world.nowMs()));
    writtenAtMs.put(key, world.nowMs());
  }

  public void delete(String key) {
    watchers.forEach(watcher -> watcher.deleting(key));
    objects.remove(key);
    deleted.add(key);
  }

  public Optional<ByteString> get(String key) {
    return Optional.ofNullable(objects.get(key)).map(Stored::bytes);
  }

  /** The time that a listing gives an object. Every write of it sets that anew. */
  public long storedAtMs(String key) {
    return Objects.requireNonNull(objects.get(key)).atMs();
  }

  public List<String> list(String prefix) {
    return List.copyOf(objects.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
  }

  public void lose(String key) {
    world.note(() -> "storage loses " + key);
    damaged.add(key);
    objects.remove(key);
  }

  /** Changes an object's bytes but not its size. */
  public void corrupt(String key) {
    world.note(() -> "storage corrupts " + key);
    byte[] bytes = get(key).orElseThrow().toByteArray();
    bytes[0]++;
    damaged.add(key);
    objects.put(key, new Stored(ByteString.copyFrom(bytes), storedAtMs(key)));
  }

  public boolean wasDamaged(String key) {
    return damaged.contains(key);
  }

  /** Whether the object was stored and never deleted. Storage may have damaged it since. */
  public boolean wasMadeDurable(String key) {
    return written.containsKey(key) && !deleted.contains(key);
  }

  public long writtenAtMs(String key) {
    return Objects.requireNonNull(writtenAtMs.get(key));
  }
}
