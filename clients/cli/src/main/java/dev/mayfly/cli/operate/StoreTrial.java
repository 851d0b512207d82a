package dev.mayfly.cli.operate;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.StorageSettings;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Tries once each thing that Mayfly needs of a store. It finds a store that lacks one altogether,
 * and not one that fails only under faults.
 */
record StoreTrial(ObjectStore store, String folder) {
  private static final Pattern AMAZON_S3 =
      Pattern.compile("(?i)(.*\\.)?s3([.-].*)?\\.amazonaws\\.com(\\.cn)?");

  /** In the order of their bytes, which is not that of a walk of folders. */
  private static final List<String> NAMES = List.of("a é+%", "a-b", "a/b");

  private static final byte[] FIRST = "first".getBytes(UTF_8);
  private static final byte[] SECOND = "second".getBytes(UTF_8);

  /** A warning, if Amazon S3 would be given MinIO's safeguards. */
  static Optional<String> costlyKind(StorageSettings settings) {
    boolean isAmazon =
        settings.endpoints().stream().allMatch(uri -> AMAZON_S3.matcher(uri.getHost()).matches());
    return isAmazon && !settings.kind().isTrusted()
        ? Optional.of(
            "warning: this is Amazon S3, but its kind is minio, so the leader downloads all output"
                + " and a put's deletes take four requests each; set MAYFLY_STORAGE_KIND=s3 in"
                + " secrets.properties and every client.properties")
        : Optional.empty();
  }

  /** Throws what the store lacks. */
  void run() throws IOException {
    List<String> keys = NAMES.stream().map(folder::concat).toList();
    try (Closeable _ = () -> store.delete(keys)) {
      writeAndList(keys);
      replace(keys.getLast());
      abort(keys.getLast());
    }
    require(
        store.list(folder).isEmpty() && !store.has(keys.getLast()), "hide deleted objects at once");
  }

  private void writeAndList(List<String> keys) throws IOException {
    for (String key : keys) {
      store.put(key, FIRST);
      require(
          store.has(key) && Arrays.equals(store.get(key), FIRST), "show a write to the next read");
    }
    require(
        store.list(folder).stream().map(ObjectInfo::key).toList().equals(keys),
        "list new objects at once, by their exact names");
  }

  private void replace(String key) throws IOException {
    String old = listedEtag(key);
    try (ObjectStore.Upload upload = store.upload(key)) {
      upload.write(SECOND);
      upload.stage();
      require(
          range(key, old).equals("irs"),
          "read a range of an object that an upload has yet to replace");
      require(upload.commit().equals(listedEtag(key)), "list an object with its latest ETag");
    }
    require(range(key, old).isEmpty(), "give other bytes another ETag");
  }

  /** A part is refused at once, where a completion may be put off until the tries run out. */
  private void abort(String key) throws IOException {
    try (ObjectStore.Upload upload = store.upload(key)) {
      upload.begin();
      upload.write(FIRST);
      store.abort(new ObjectStore.Unfinished(key, upload.id()));
      require(!goesOn(upload), "end an upload that is aborted");
    }
  }

  private static boolean goesOn(ObjectStore.Upload upload) {
    try {
      upload.stage();
      upload.commit();
      return true;
    } catch (IOException refused) {
      return false;
    }
  }

  private String listedEtag(String key) throws IOException {
    return store.list(key).stream().map(ObjectInfo::etag).findFirst().orElse("");
  }

  /** Empty if the object has another ETag. */
  private String range(String key, String etag) throws IOException {
    try (InputStream in = store.read(key, 1, 3, etag)) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (ObjectChangedException changed) {
      return "";
    }
  }

  private static void require(boolean holds, String duty) throws IOException {
    if (!holds) {
      throw new IOException("this store is not safe for Mayfly, since it does not " + duty);
    }
  }
}
