package dev.mayfly.simulation.scheduler;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.protocol.MarkerKey;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.simulation.job.Blobs;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.storage.Listing;
import dev.mayfly.simulation.storage.Outputs;
import dev.mayfly.simulation.storage.StorageClient;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Fault;
import dev.mayfly.simulation.world.Node;
import dev.mayfly.simulation.world.World;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Does a leader's work in storage. A change can land long after that leader was deposed. */
final class Chores {
  private static final int LATEST_MS = 40_000;

  private final World world;
  private final Bucket bucket;
  private final StorageClient storage;
  private final BooleanSupplier deposed;

  Chores(World world, Bucket bucket, Node node, BooleanSupplier deposed) {
    this.world = world;
    this.bucket = bucket;
    this.deposed = deposed;
    storage = new StorageClient(world, node, Fault.LATE_CHORE, LATEST_MS);
  }

  void start(Effect.StorageWork work, Consumer<Event.ChoreResult> ended) {
    Runnable done = () -> ended.accept(new Event.Done());
    Runnable failed = () -> ended.accept(new Event.Failed("storage failed"));
    switch (work) {
      case Effect.CheckOutput check -> storage.read(() -> check(check), ended, failed);
      case Effect.FindManifest(String path, String job) ->
          storage.read(() -> Listing.publishedBy(bucket, path, job), ended, failed);
      case Effect.SurveyOutput(String path, _) -> storage.read(() -> survey(path), ended, failed);
      case Effect.Reissue(ManifestKey key, long version) ->
          storage.write(
              () ->
                  put(
                      new ManifestKey(key.path(), version, key.job()).toString(),
                      Listing.read(bucket, key).encode()),
              done,
              failed);
      case Effect.FindKey(String key) ->
          storage.read(
              () -> new Event.Listed(bucket.get(key).map(_ -> key).stream().toList()),
              ended,
              failed);
      case Effect.Get(String key, _) ->
          storage.read(
              () -> new Event.Got(bucket.get(key).orElse(ByteString.EMPTY)), ended, failed);
      case Effect.ListMarkers _ ->
          storage.read(() -> new Event.Listed(bucket.list(MarkerKey.PREFIX)), ended, failed);
      case Effect.ListKeys(String prefix) ->
          storage.read(() -> new Event.Listed(bucket.list(prefix)), ended, failed);
      case Effect.Put(String key, ByteString bytes) -> {
        world.reachIf(key.contains("/lists/"), Branch.SEGMENT_LIST_STORED);
        storage.write(() -> put(key, bytes), done, failed);
      }
      case Effect.WriteManifest sealed -> storage.write(() -> publish(sealed), done, failed);
      case Effect.Delete(List<String> keys) -> storage.write(() -> delete(keys), done, failed);
      case Effect.AbortUploads _ -> storage.write(() -> {}, done, failed);
    }
  }

  private Event.ChoreResult check(Effect.CheckOutput check) {
    return new Event.Checked(
        check.files().stream().filter(this::isLost).map(ObjectRef::getKey).toList(),
        new Outputs(bucket).look(check.path(), check.analyst(), check.removes()));
  }

  private Event.ChoreResult survey(String path) {
    Map<Boolean, List<ManifestKey>> whole =
        bucket.list(path + "/").reversed().stream()
            .flatMap(key -> ManifestKey.parse(path, key).stream())
            .collect(
                Collectors.partitioningBy(
                    key ->
                        Listing.read(bucket, key).files().stream()
                            .allMatch(file -> bucket.get(file).isPresent())));
    return new Event.Surveyed(
        whole.getOrDefault(true, List.of()), whole.getOrDefault(false, List.of()));
  }

  private boolean isLost(ObjectRef file) {
    Optional<ByteString> bytes = bucket.get(file.getKey());
    boolean damaged =
        bytes.isPresent()
            && Blobs.object(file.getKey(), bytes.get()).getCrc32C() != file.getCrc32C();
    world.reachIf(damaged, Branch.DAMAGE_FOUND_BY_THE_LEADER);
    return bytes.isEmpty() || damaged;
  }

  private void publish(Effect.WriteManifest sealed) {
    List<String> files = sealed.files().stream().map(ObjectRef::getKey).toList();
    put(
        new ManifestKey(sealed.path(), sealed.version(), sealed.job()).toString(),
        new Listing(sealed.owner(), sealed.sealedAtMs(), files).encode());
  }

  private void put(String key, ByteString bytes) {
    world.reachIf(deposed.getAsBoolean(), Branch.DEPOSED_LEADER_PUT);
    bucket.put(key, bytes);
  }

  private void delete(List<String> keys) {
    world.reachIf(deposed.getAsBoolean(), Branch.DEPOSED_LEADER_DELETED);
    keys.forEach(bucket::delete);
  }
}
