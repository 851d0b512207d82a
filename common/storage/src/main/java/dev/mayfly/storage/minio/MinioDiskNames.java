package dev.mayfly.storage.minio;

import dev.mayfly.storage.http.Reply;
import dev.mayfly.storage.http.Retries;
import dev.mayfly.storage.s3.AtOnce;
import dev.mayfly.storage.s3.S3Request;
import dev.mayfly.storage.s3.S3Transport;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * Asks MinIO which names its disks hold in one folder, which takes {@code admin:InspectData}. No
 * single node is needed for that, and nothing caps it. The names include those of deleted files, so
 * they only say where to list.
 */
final class MinioDiskNames {
  /** Every disk has this file. */
  private static final String SYSTEM = ".minio.sys";

  private static final String FORMAT = "format.json";

  /** MinIO first asks every node about itself, and waits so long for one that is silent. */
  private static final long WORK_MILLIS = 20_000;

  private MinioDiskNames() {}

  /**
   * The names that start with a prefix, each up to the next slash and including it. A file's name
   * ends in a slash too, since a disk keeps it as a folder.
   */
  static Set<String> startingWith(
      MinioQuorum quorum, String prefix, MinioDisks disks, Retries retries) throws IOException {
    Set<String> names = matching(quorum, List.of(literally(prefix) + "*"), disks, () -> retries);
    names.removeIf(name -> !name.startsWith(prefix) || !name.endsWith("/"));
    return names;
  }

  /** Every bucket on the disks, whatever the key's policy lets it list. */
  static Set<String> buckets(S3Transport transport) throws IOException {
    String folder = SYSTEM + "/buckets/";
    Set<String> names = new TreeSet<>();
    for (String path :
        inspect(transport, SYSTEM, "buckets/*/.metadata.bin", transport.newRetries())) {
      if (path.contains(folder)) {
        names.add(path.substring(path.lastIndexOf(folder) + folder.length()).split("/", 2)[0]);
      }
    }
    return names;
  }

  /** A pattern that matches a name, and perhaps a few more. */
  static String literally(String name) {
    return name.replaceAll("[*\\[\\\\]", "?");
  }

  /** The paths within the bucket that match any of the patterns on any disk. */
  static Set<String> matching(
      MinioQuorum quorum, List<String> patterns, MinioDisks disks, Supplier<Retries> retries)
      throws IOException {
    String bucket = quorum.settings.bucket();
    Set<String> paths = ConcurrentHashMap.newKeySet();
    var _ =
        AtOnce.failing(
            patterns,
            pattern -> paths.addAll(inspect(quorum.transport, bucket, pattern, retries.get())));
    // A disk that does not answer is left out in silence.
    Set<String> roots = new HashSet<>();
    for (String path : inspect(quorum.transport, SYSTEM, FORMAT, retries.get())) {
      if (path.endsWith(SYSTEM + "/" + FORMAT)) {
        roots.add(path.substring(0, path.lastIndexOf(SYSTEM)) + bucket + "/");
      }
    }
    if (!disks.areShownBy(roots.size())) {
      throw new IOException("only " + roots.size() + " disks gave their names");
    }
    Set<String> names = new TreeSet<>();
    for (String root : roots) {
      paths.stream()
          .filter(path -> path.startsWith(root))
          .forEach(path -> names.add(path.substring(root.length())));
    }
    return names;
  }

  /** The paths that match a pattern, each after the node and the folder of its disk. */
  private static Set<String> inspect(
      S3Transport transport, String volume, String pattern, Retries retries) throws IOException {
    S3Request request =
        StorageNodes.adminRequest("inspect-data")
            .parameter("volume", volume)
            .parameter("file", pattern)
            .allowingMillis(WORK_MILLIS)
            .sentOnce();
    Set<String> paths = new HashSet<>();
    try (Reply reply = transport.stream(request, retries);
        var archive = new ZipInputStream(new SealedReply(reply))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        paths.add(entry.getName());
      }
    }
    return paths;
  }
}
