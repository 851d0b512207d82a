package dev.mayfly.simulation.scheduler;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.protocol.Layout;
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
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Does a leader's work in storage. A change can land long after that leader was deposed. */
public final class Chores {
  private static final int LATEST_MS = 40_000;

  private final World world;
  private final Bucket bucket;
  private final StorageClient storage;
  private final BooleanSupplier deposed;

  public Chores(World world, Bucket bucket, Node node, BooleanSupplier deposed) {
    this.world = world;
    this.bucket = bucket;
    this.deposed = deposed;
    storage = new StorageClient(world, node, Fault.LATE_CHORE, LATEST_MS);
  }

  public void start(Effect.StorageWork work, Consumer<Event.ChoreResult> ended) {
    Runnable failed = () -> ended.accept(new Event.Failed("storage failed"));
    if (writes(work)) {
      AtomicReference<Event.ChoreResult> result = new AtomicReference<>();
      storage.write(
          () -> result.set(run(work)),
          () -> ended.accept(Objects.requireNonNull(result.get())),
          failed);
    } else {
      storage.read(() -> run(work), ended, failed);
    }
  }

  public static boolean writes(Effect.StorageWork work) {
    return switch (work) {
      case Effect.BesideWitness witnessed -> writes(witnessed.work());
      case Effect.Put _,
          Effect.Reissue _,
          Effect.Delete _,
          Effect.WriteManifest _,
          Effect.AbortUploads _ ->
          true;
      default -> false;
    };
  }

  /** Does the work at once, with no fault. */
  public Event.ChoreResult run(Effect.StorageWork work) {
    return switch (work) {
      case Effect.CheckOutput check -> check(check);
      case Effect.FindFiles(List<ObjectRef> files) ->
          new Event.Checked(
              files.stream()
                  .map(ObjectRef::getKey)
                  .filter(key -> bucket.get(key).isEmpty())
                  .toList(),
              PublishedVersion.getDefaultInstance());
      case Effect.FindManifest(String path, String job) -> Listing.publishedBy(bucket, path, job);
      case Effect.SurveyOutput(String path, _, _) -> survey(path);
      case Effect.FindKey(String key) ->
          new Event.Listed(bucket.get(key).map(_ -> key).stream().toList());
      case Effect.Get(String key, _) -> new Event.Got(bucket.get(key).orElse(ByteString.EMPTY));
      case Effect.ListPage(String prefix, String after) ->
          new Event.Listed(
              bucket.list(prefix).stream().filter(key -> key.compareTo(after) > 0).toList());
      case Effect.ListKeys(String prefix) -> new Event.Listed(bucket.list(prefix));
      case Effect.ListOutputs _ ->
          new Event.Listed(
              bucket.list("").stream()
                  .filter(key -> !key.startsWith(Layout.ROOT))
                  .flatMap(key -> ManifestKey.parse(key).stream())
                  .map(ManifestKey::path)
                  .distinct()
                  .toList());
      case Effect.ListMarkers _ ->
          new Event.Dated(
              bucket.list(MarkerKey.PREFIX).stream()
                  .collect(Collectors.toMap(key -> key, bucket::storedAtMs)));
      case Effect.BesideWitness(String witness, Effect.StorageWork witnessed) ->
          bucket.get(witness).isPresent() ? run(witnessed) : new Event.OtherDisk();
      case Effect.Put(String key, ByteString bytes) -> put(key, bytes);
      case Effect.Reissue(ManifestKey key, long version) ->
          put(
              new ManifestKey(key.path(), version, key.job()).toString(),
              Listing.read(bucket, key).encode());
      case Effect.WriteManifest sealed -> publish(sealed);
      case Effect.Delete(List<String> keys) -> delete(keys);
      case Effect.AbortUploads _ -> new Event.Done();
      // Simulated workers write nothing there.
      case Effect.InScratch(_, Effect.StorageWork inside) ->
          inside instanceof Effect.ListPage ? new Event.Listed(List.of()) : new Event.Done();
    };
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

  private Event.ChoreResult publish(Effect.WriteManifest sealed) {
    List<String> files = sealed.files().stream().map(ObjectRef::getKey).toList();
    return put(
        new ManifestKey(sealed.path(), sealed.version(), sealed.job()).toString(),
        new Listing(sealed.owner(), sealed.sealedAtMs(), files).encode());
  }

  private Event.ChoreResult put(String key, ByteString bytes) {
    world.reachIf(deposed.getAsBoolean(), Branch.DEPOSED_LEADER_PUT);
    world.reachIf(key.contains("/lists/"), Branch.SEGMENT_LIST_STORED);
    world.reachIf(
        key.startsWith(MarkerKey.PREFIX) && bucket.get(key).isPresent(),
        Branch.MARKER_WRITTEN_AGAIN);
    bucket.put(key, bytes);
    return new Event.Done();
  }

  private Event.ChoreResult delete(List<String> keys) {
    world.reachIf(deposed.getAsBoolean(), Branch.DEPOSED_LEADER_DELETED);
    keys.forEach(bucket::delete);
    return new Event.Done();
  }
}
