package dev.mayfly.client.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.Parallel;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.api.InputListing;
import dev.mayfly.storage.BucketKey;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Stream;

/** Sums up the files that a plan reads, so that a retry shows whether they changed. Thread-safe. */
final class FilesRead {
  /** Each has a hash for each location. */
  private final NavigableSet<String> byEtag = new ConcurrentSkipListSet<>();

  private final NavigableSet<String> bySize = new ConcurrentSkipListSet<>();
  private final Set<ObjectInfo> undated = ConcurrentHashMap.newKeySet();
  private final LongAccumulator newestAt = new LongAccumulator(Math::max, 0);

  void clear() {
    List.of(byEtag, bySize, undated).forEach(Set::clear);
    newestAt.reset();
  }

  /** Notes the files of a location. Only the cluster's own bucket is known to be copied. */
  void found(List<InputFile> files) {
    byEtag.add(hash(files.stream().map(file -> entry(file, file.etag()))));
    bySize.add(
        hash(
            files.stream()
                .map(
                    file ->
                        entry(
                            file,
                            BucketKey.parse(file.key()) == null ? file.size() : file.etag()))));
  }

  private static String entry(InputFile file, Object mark) {
    return file.key() + "\0" + mark + "\0";
  }

  /** Notes the times of a table in the cluster's own bucket. */
  void date(TableMembers members) {
    members.versions().forEach(version -> newestAt.accumulate(version.sealedAt()));
    for (ObjectInfo file : members.files()) {
      if (file.modified().isEmpty()) {
        undated.add(file);
      } else {
        newestAt.accumulate(file.storedAtMs());
      }
    }
  }

  /** The log holds such hashes from 0.3.0, so it must be computed in the same way. */
  String hash() {
    return hash(byEtag.stream());
  }

  private static String hash(Stream<String> texts) {
    MessageDigest digest = Hashes.sha256();
    texts.forEach(text -> digest.update(text.getBytes(UTF_8)));
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Only a listing gives a time, so it lists each file that was asked for by its name. */
  InputListing listing(ObjectStore store) throws IOException {
    Parallel.map(List.copyOf(undated), Parallel.TRANSFERS, file -> storedAt(store, file))
        .forEach(newestAt::accumulate);
    return new InputListing(hash(bySize.stream()), newestAt.get());
  }

  /** A file that has changed since it was pinned counts as new. */
  private static long storedAt(ObjectStore store, ObjectInfo file) throws IOException {
    return store.listSome(file.key()).stream()
        .filter(file::equals)
        .findFirst()
        .map(ObjectInfo::storedAtMs)
        .orElse(Long.MAX_VALUE);
  }
}
