package dev.mayfly.storage.s3;

import dev.mayfly.storage.DamagedObjectException;
import dev.mayfly.storage.DiskSeen;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.RangeLister;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RequestCounts;
import dev.mayfly.storage.SentReads;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.http.Reply;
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
import org.jspecify.annotations.Nullable;

/** A bucket on an S3 server whose answers can be believed, addressed by path. */
public final class S3Store implements RemoteStore {
  /** On a HEAD, it asks the bundled store to read the object. The reply has the CRC32C in it. */
  public static final String DISK_CHECKSUM = "x-mayfly-disk-crc32c";

  /** Has the bundled store refuse a request, unless it holds the object that this names. */
  public static final String BESIDE = "x-mayfly-beside";

  /** In the bundled store's replies: the number of the newest marker that its disk has had. */
  public static final String NEWEST_MARKER = "x-mayfly-newest-marker";

  /** Many objects are read from one disk at once, so each is allowed 2 MB/s. */
  private static final long DISK_BYTES_PER_MILLI = 2_000;

  /** Each key in here has one writer, so no abort is needed to fence another. */
  private static final String OF_JOBS = "_mayfly/jobs/";

  private final StorageSettings settings;
  private final S3Transport transport;
  private final CheckedReads checkedReads;
  private final Map<String, S3Store> others = new ConcurrentHashMap<>();
  private final Map<Integer, S3Store> scratches = new ConcurrentHashMap<>();

  /** Only for {@code Stores}, which knows whether the store needs safeguards around this. */
  public S3Store(S3Transport transport) {
    this.transport = transport;
    settings = transport.settings;
    checkedReads = new CheckedReads(transport);
  }

  @Override
  public void ensureBucket() throws IOException {
    try {
      transport.call(ListingPages.listing("").parameter("max-keys", "1"));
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

  @Override
  public StorageSettings settings() {
    return settings;
  }

  @Override
  public RequestCounts requests() {
    return transport.requests();
  }

  @Override
  public S3Store bucket(String name) {
    return name.equals(settings.bucket())
        ? this
        : others.computeIfAbsent(
            name, _ -> new S3Store(new S3Transport(settings.withBucket(name), transport.patience)));
  }

  /** Its reads are not among {@link #sentReads}, by which scans share this bucket's rate. */
  @Override
  public S3Store scratch(int number) {
    return scratches.computeIfAbsent(
        number,
        _ ->
            new S3Store(
                new S3Transport(
                    transport, StorageSettings.scratchBucket(settings.bucket(), number))));
  }

  @Override
  public DiskSeen diskSeen() {
    return transport.diskSeen();
  }

  @Override
  public SentReads sentReads() {
    SentReads reads = transport.sentReads();
    for (S3Store other : others.values()) {
      reads = reads.plus(other.sentReads());
    }
    return reads;
  }

  @Override
  public void expectWritesAt(long bytesPerSecond) {
    transport.usualWrites.expect(bytesPerSecond);
  }

  @Override
  public long sentBytes() {
    long sent = transport.sentBytes();
    for (S3Store other : others.values()) {
      sent += other.sentBytes();
    }
    return sent;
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

  @Override
  public int expectReads(ObjectInfo object) {
    return checkedReads.expect(object);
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
  public boolean has(String key, Gate gate) throws IOException {
    try {
      var _ = transport.call(new S3Request("HEAD", Keys.check(key)).guardedBy(gate));
      return true;
    } catch (S3Exception e) {
      if (e.status() != 404) {
        throw e;
      }
      // Only a read has the safeguards against one node's wrong word.
      Optional<String> witness = gate.witness().filter(_ -> transport.kind != StoreKind.BUNDLED);
      return has(key)
          || (witness.isPresent() && new WitnessedLook(transport).finds(key, witness.get()));
    }
  }

  @Override
  public OptionalLong checksumOnDisk(String key, long size) throws IOException {
    if (transport.kind == StoreKind.S3) {
      // It guards its own disks, and would ignore the question.
      return OptionalLong.empty();
    }
    S3Request request = new S3Request("HEAD", Keys.check(key)).header(DISK_CHECKSUM, "wanted");
    request.workMillis = size / DISK_BYTES_PER_MILLI;
    try {
      String found = transport.call(request).reply().header(DISK_CHECKSUM);
      return found.isEmpty() ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(found));
    } catch (S3Exception e) {
      if (e.status() != 404 && e.status() != DamagedObjectException.STATUS) {
        throw e;
      }
      return OptionalLong.of(UNREADABLE);
    }
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    return new Listing(transport, prefix).all();
  }

  @Override
  public List<ObjectInfo> listSome(String prefix) throws IOException {
    return new Listing(transport, prefix).firstPage();
  }

  @Override
  public Optional<RangeLister> ranges() {
    return Optional.of(new S3Ranges(transport));
  }

  @Override
  public void browse(String prefix, Consumer<String> keys) throws IOException {
    new Listing(transport, prefix).browse(keys);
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
    return new S3Delete(transport, gate, _ -> TryCheck.NONE).inBatches(keys);
  }

  @Override
  public void abortUploads(String prefix, Predicate<String> chosen) throws IOException {
    for (Unfinished upload : unfinishedUploads(prefix)) {
      if (chosen.test(upload.key()) && !holdsItsObject(upload)) {
        abort(upload);
      }
    }
  }

  /**
   * Whether a job's upload has made its object and is still listed, as after a crash of Ceph's
   * gateway. Its parts are then the object's bytes, and an abort would free them.
   */
  private boolean holdsItsObject(Unfinished upload) throws IOException {
    if (!upload.key().startsWith(OF_JOBS) || !has(upload.key())) {
      return false;
    }
    try {
      S3Request parts = new S3Request("GET", upload.key()).parameter("uploadId", upload.id());
      return !Xml.all(transport.call(parts).text(), "PartNumber").isEmpty();
    } catch (S3Exception e) {
      if (e.status() != 404) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public void abort(Unfinished upload) throws IOException {
    S3Upload.abort(transport, Keys.check(upload.key()), upload.id());
  }

  @Override
  public List<Unfinished> unfinishedUploads(String prefix) throws IOException {
    List<Unfinished> found = new ArrayList<>();
    // Some stores take a prefix here for a whole key, so this lists all uploads from it on.
    for (S3Request request = uploadsAfter(prefix); ; ) {
      String page = transport.call(request).text();
      boolean encoded = ListingPages.isUrlEncoded(page);
      for (String upload : Xml.all(page, "Upload")) {
        String key = ListingPages.key(upload, "Key", encoded);
        if (key.startsWith(prefix)) {
          found.add(new Unfinished(key, Xml.required(upload, "UploadId")));
        }
      }
      if (!ListingPages.isTruncated(page)
          || !ListingPages.key(page, "NextKeyMarker", encoded).startsWith(prefix)) {
        return found;
      }
      request = uploadsAfter(ListingPages.key(page, "NextKeyMarker", encoded));
      request.parameter("upload-id-marker", Xml.required(page, "NextUploadIdMarker"));
    }
  }

  @Override
  public void close() {
    transport.close();
    others.values().forEach(S3Store::close);
  }

  private static Optional<ObjectInfo> describe(String key, Reply reply) throws IOException {
    return Optional.of(new ObjectInfo(key, reply.contentLength(), reply.header("etag")));
  }

  private static S3Request uploadsAfter(String key) {
    return ListingPages.underPrefix("").parameter("uploads", "").parameter("key-marker", key);
  }
}
