package dev.mayfly.storage.s3;

import dev.mayfly.storage.DamagedObjectException;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RequestCounts;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.http.Reply;
import dev.mayfly.storage.minio.CutOffDelete;
import dev.mayfly.storage.minio.MinioListing;
import dev.mayfly.storage.signing.UrlText;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A bucket on any S3 server, addressed by path. Making one opens no connection. */
public final class S3Store implements ObjectStore, AutoCloseable {
  /** On a HEAD, it asks the bundled store to read the object. The reply has the CRC32C in it. */
  public static final String DISK_CHECKSUM = "x-mayfly-disk-crc32c";

  /** Many objects are read from one disk at once, so each is allowed 2 MB/s. */
  private static final long DISK_BYTES_PER_MILLI = 2_000;

  private static final int MAX_DELETE_BATCH = 1_000;

  private final StorageSettings settings;
  private final RetryLimits patience;
  private final S3Transport transport;
  private final CheckedReads checkedReads;
  private final Map<String, S3Store> others = new ConcurrentHashMap<>();

  /** Where a listing checks MinIO's quorum. In another's bucket not even an upload is begun. */
  private final String ownBucket;

  public S3Store(StorageSettings settings) {
    this(settings, RetryLimits.DEFAULT);
  }

  public S3Store(StorageSettings settings, RetryLimits patience) {
    this(settings, patience, settings.bucket());
  }

  private S3Store(StorageSettings settings, RetryLimits patience, String ownBucket) {
    this.ownBucket = ownBucket;
    this.settings = settings;
    this.patience = patience;
    this.transport = new S3Transport(settings, patience);
    this.checkedReads = new CheckedReads(transport);
  }

  /** The store that this process's environment describes. */
  public static S3Store fromEnvironment() {
    return new S3Store(StorageSettings.fromEnvironment(System.getenv()));
  }

  /** Creates the bucket unless it exists, waiting for a store that is still starting. */
  public void ensureBucket() throws IOException {
    try {
      transport.call(listing("").parameter("max-keys", "1"));
      return;
    } catch (S3Exception e) {
      if (!lacksBucket(e)) {
        throw e;
      }
    }
    S3Request create = new S3Request("PUT", "");
    if (!settings.region().equals(StorageSettings.DEFAULT_REGION)) {
      create.xml("CreateBucketConfiguration", Xml.element("LocationConstraint", settings.region()));
    }
    try {
      transport.call(create);
    } catch (S3Exception e) {
      if (!e.is("BucketAlreadyOwnedByYou")) {
        throw e;
      }
    }
  }

  /** Whether a failure is the store's answer that it has no such bucket. */
  public static boolean lacksBucket(IOException failure) {
    return failure instanceof S3Exception answer && answer.is("NoSuchBucket");
  }

  /** Whether a failure is the store's answer that this key lacks a right. */
  public static boolean isDenial(IOException failure) {
    return failure instanceof S3Exception answer && answer.isDenial();
  }

  public StorageSettings settings() {
    return settings;
  }

  /** The requests sent since this store was made. */
  public RequestCounts requests() {
    return transport.requests();
  }

  @Override
  public S3Store bucket(String name) {
    return name.equals(settings.bucket())
        ? this
        : others.computeIfAbsent(
            name, _ -> new S3Store(settings.withBucket(name), patience, ownBucket));
  }

  @Override
  public long sentReads() {
    long reads = requests().reads();
    for (S3Store other : others.values()) {
      reads += other.sentReads();
    }
    return reads;
  }

  @Override
  public long sentBytes() {
    return transport.sentBytes();
  }

  @Override
  public boolean isRetrying(String key) {
    return transport.isRetrying(key);
  }

  @Override
  public String put(String key, byte[] bytes) throws IOException {
    return S3Put.send(transport, Keys.check(key), bytes, bytes.length);
  }

  @Override
  public boolean putCleanly(String key, byte[] bytes) throws IOException {
    S3Request create = new S3Request("PUT", Keys.check(key));
    var _ = S3Put.send(transport, create, bytes, bytes.length);
    return create.sends.get() <= 1;
  }

  @Override
  public Upload upload(String key) throws IOException {
    return new S3Upload(transport, Keys.check(key));
  }

  @Override
  public InputStream read(String key, long offset, long length, @Nullable String etag)
      throws IOException {
    requireRange(offset, length);
    return length > 0 && etag != null
        ? checkedReads.open(Keys.check(key), offset, length, etag)
        : readUnchecked(key, offset, length, etag);
  }

  private static void requireRange(long offset, long length) {
    if (offset < 0 || length < 0 || offset + length < 0) {
      throw new IllegalArgumentException(length + " bytes at " + offset + " is not a range");
    }
  }

  @Override
  public InputStream readUnchecked(String key, long offset, long length, @Nullable String etag)
      throws IOException {
    requireRange(offset, length);
    if (length > 0) {
      return new ResumingRead(transport, Keys.check(key), offset, length, etag);
    }
    // HTTP has no way to ask for an empty range.
    ObjectInfo info = head(key).orElseThrow(() -> new NoSuchObjectException(key));
    if (info.size() < offset || (etag != null && !etag.equals(info.etag()))) {
      throw new ObjectChangedException(key);
    }
    return InputStream.nullInputStream();
  }

  @Override
  public byte[] get(String key) throws IOException {
    return checkedReads.whole(Keys.check(key));
  }

  @Override
  public Optional<ObjectInfo> head(String key) throws IOException {
    try {
      return describe(key, transport.call(new S3Request("HEAD", Keys.check(key))).reply());
    } catch (S3Exception unexplained) {
      // The answer to a HEAD has no body to say whether the key, the bucket or a right is missing.
      try (Reply reply = transport.stream(new S3Request("GET", key), transport.newRetries())) {
        return describe(key, reply);
      } catch (S3Exception e) {
        if (e.is("NoSuchKey")) {
          return Optional.empty();
        }
        throw e.status() == DamagedObjectException.STATUS
            ? new DamagedObjectException(key, String.valueOf(e.getMessage()))
            : e;
      }
    }
  }

  /** A read finds that a key is missing in one request, and a HEAD in two. */
  @Override
  public boolean has(String key) throws IOException {
    try (InputStream first = read(key, 0, 1, null)) {
      return first.read() >= 0;
    } catch (NoSuchObjectException missing) {
      return false;
    } catch (ObjectChangedException empty) {
      return true;
    }
  }

  @Override
  public OptionalLong checksumOnDisk(String key, long size) throws IOException {
    S3Request request = new S3Request("HEAD", Keys.check(key)).header(DISK_CHECKSUM, "wanted");
    request.workMillis = size / DISK_BYTES_PER_MILLI;
    try {
      String found = transport.call(request).reply().header(DISK_CHECKSUM);
      if (!found.isEmpty()) {
        return OptionalLong.of(Long.parseLong(found));
      }
      return transport.kind.isTrusted() ? OptionalLong.empty() : OptionalLong.of(crc32c(key, size));
    } catch (NoSuchObjectException | ObjectChangedException e) {
      return OptionalLong.of(UNREADABLE);
    } catch (S3Exception e) {
      if (e.status() != 404 && e.status() != DamagedObjectException.STATUS) {
        throw e;
      }
      return OptionalLong.of(UNREADABLE);
    }
  }

  /** MinIO checks its disks only as it reads them. */
  private long crc32c(String key, long size) throws IOException {
    CRC32C crc = new CRC32C();
    byte[] buffer = new byte[64 << 10];
    try (InputStream in = read(key, 0, size, null)) {
      for (int count; (count = in.read(buffer)) >= 0; ) {
        crc.update(buffer, 0, count);
      }
    }
    return crc.getValue();
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    return transport.kind.isTrusted()
        ? new Listing(transport, prefix).all()
        : new MinioListing(transport, prefix, ownBucket, this::head).all();
  }

  @Override
  public List<ObjectInfo> listSome(String prefix) throws IOException {
    return transport.kind.isTrusted()
        ? new Listing(transport, prefix).firstPage()
        : new MinioListing(transport, prefix, ownBucket, this::head).firstPage();
  }

  @Override
  public void browse(Consumer<String> keys) throws IOException {
    new Listing(transport, "").browse(keys);
  }

  @Override
  public boolean hidesFolders() {
    return !settings.kind().isTrusted();
  }

  @Override
  public void delete(List<String> keys) throws IOException {
    var _ = deleteCleanly(keys);
  }

  @Override
  public boolean deleteCleanly(List<String> keys) throws IOException {
    return deleteCleanly(keys, Gate.OPEN);
  }

  @Override
  public boolean deleteCleanly(List<String> keys, Gate gate) throws IOException {
    // MinIO sends a batch to its peers over other connections than those that the quorum's check
    // tries, and acknowledges it even if few disks got it. A single delete is refused then.
    return mayBeMinioNodes()
        ? AtOnce.failing(keys, key -> deleteOne(Keys.check(key), gate, false)).isEmpty()
        : delete(keys, MAX_DELETE_BATCH, gate);
  }

  @Override
  public boolean deleteAgain(List<String> keys, Gate gate) throws IOException {
    return mayBeMinioNodes()
        ? AtOnce.failing(keys, key -> deleteOne(Keys.check(key), gate, true)).isEmpty()
        : deleteCleanly(keys, gate);
  }

  private boolean mayBeMinioNodes() {
    return !transport.kind.isTrusted() && transport.nodes() > 1;
  }

  @Override
  public void discard(List<String> keys) throws IOException {
    var _ = delete(keys, 1, Gate.OPEN);
  }

  /** Checks MinIO's quorum for so many keys of each batch, at four requests a key. */
  private boolean delete(List<String> keys, int checked, Gate gate) throws IOException {
    boolean clean = true;
    List<String> batch = new ArrayList<>();
    for (String key : keys) {
      if (Xml.canHold(Keys.check(key))) {
        batch.add(key);
      } else {
        clean &= deleteOne(key, gate, false);
      }
    }
    for (int start = 0; start < batch.size(); start += MAX_DELETE_BATCH) {
      int end = Math.min(batch.size(), start + MAX_DELETE_BATCH);
      clean &= deleteBatch(batch.subList(start, end), checked, gate);
    }
    return clean;
  }

  @Override
  public void abortUploads(String prefix, Predicate<String> chosen) throws IOException {
    for (Unfinished upload : unfinishedUploads(prefix)) {
      if (chosen.test(upload.key())) {
        abort(upload);
      }
    }
  }

  @Override
  public void abort(Unfinished upload) throws IOException {
    S3Upload.abort(transport, Keys.check(upload.key()), upload.id());
  }

  @Override
  public List<Unfinished> unfinishedUploads(String prefix) throws IOException {
    List<Unfinished> found = new ArrayList<>();
    // MinIO takes a prefix here for a whole key, so this starts a listing of all uploads at it.
    for (S3Request request = uploadsAfter(prefix); ; ) {
      String page = transport.call(request).text();
      boolean encoded = isUrlEncoded(page);
      for (String upload : Xml.all(page, "Upload")) {
        String key = key(upload, "Key", encoded);
        if (key.startsWith(prefix)) {
          found.add(new Unfinished(key, Xml.required(upload, "UploadId")));
        }
      }
      if (!isTruncated(page) || !key(page, "NextKeyMarker", encoded).startsWith(prefix)) {
        return found;
      }
      request = uploadsAfter(key(page, "NextKeyMarker", encoded));
      request.parameter("upload-id-marker", Xml.required(page, "NextUploadIdMarker"));
    }
  }

  /** Closes idle connections. Requests under way still finish. */
  @Override
  public void close() {
    transport.close();
    others.values().forEach(S3Store::close);
  }

  private boolean deleteOne(String key, Gate gate, boolean wasTried) throws IOException {
    S3Request request = S3Request.delete(key, gate);
    boolean isMinio = transport.call(request).reply().header("server").startsWith("MinIO");
    boolean clean = request.sends.get() == 1;
    if ((wasTried || !clean) && isMinio && mayBeMinioNodes()) {
      clean &= CutOffDelete.finish(transport, key, gate);
    }
    return clean;
  }

  private boolean deleteBatch(List<String> keys, int checked, Gate gate) throws IOException {
    StringBuilder objects = new StringBuilder(Xml.element("Quiet", true));
    for (String key : keys) {
      objects.append("<Object>").append(Xml.element("Key", key)).append("</Object>");
    }
    S3Request request = new S3Request("POST", "").parameter("delete", "").xml("Delete", objects);
    request.quorumKeys = keys.subList(0, Math.min(keys.size(), checked));
    request.gate = gate;
    request.workMillis = 10L * keys.size();
    // A batch answers 200 even if some of its keys failed. Those get requests, and retries, of
    // their own.
    List<String> errors = Xml.all(transport.call(request).text(), "Error");
    for (String error : errors) {
      var _ = deleteOne(Xml.required(error, "Key"), gate, false);
    }
    return request.sends.get() == 1 && errors.isEmpty();
  }

  private static Optional<ObjectInfo> describe(String key, Reply reply) throws IOException {
    return Optional.of(new ObjectInfo(key, reply.contentLength(), reply.header("etag")));
  }

  public static S3Request listing(String prefix) {
    return underPrefix(prefix).parameter("list-type", "2");
  }

  private static S3Request uploadsAfter(String key) {
    return underPrefix("").parameter("uploads", "").parameter("key-marker", key);
  }

  public static S3Request underPrefix(String prefix) {
    return new S3Request("GET", "").parameter("encoding-type", "url").parameter("prefix", prefix);
  }

  public static boolean isTruncated(String page) throws IOException {
    return Xml.required(page, "IsTruncated").equals("true");
  }

  public static boolean isUrlEncoded(String page) {
    return Xml.text(page, "EncodingType").equals("url");
  }

  public static String key(String xml, String element, boolean encoded) throws IOException {
    String key = Xml.required(xml, element);
    return encoded ? UrlText.decode(key) : key;
  }
}
