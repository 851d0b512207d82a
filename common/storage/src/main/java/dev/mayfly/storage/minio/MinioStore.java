package dev.mayfly.storage.minio;

import dev.mayfly.storage.DamagedObjectException;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.RangeLister;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.RequestCounts;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.SentReads;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.s3.AtOnce;
import dev.mayfly.storage.s3.S3Delete;
import dev.mayfly.storage.s3.S3Exception;
import dev.mayfly.storage.s3.S3Store;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * A plain S3 bucket with every safeguard that MinIO needs. They cost requests and suit any store,
 * so one of unknown kind has them too. MinIO is unmaintained, and this is frozen: a new fault of
 * its is met by refusing the set-up that allows it.
 */
public final class MinioStore extends ForwardingStore implements RemoteStore {
  private final RemoteStore plain;
  private final MinioQuorum quorum;
  private final RetryLimits limits;
  private final Map<String, MinioStore> others = new ConcurrentHashMap<>();

  /** Where a listing checks the quorum. In another's bucket not even an upload is begun. */
  private final String ownBucket;

  private MinioStore(RemoteStore plain, MinioQuorum quorum, RetryLimits limits, String ownBucket) {
    super(plain);
    this.plain = plain;
    this.quorum = quorum;
    this.limits = limits;
    this.ownBucket = ownBucket;
  }

  public static RemoteStore open(StorageSettings settings, RetryLimits limits) {
    return open(settings, limits, settings.bucket());
  }

  private static MinioStore open(StorageSettings settings, RetryLimits limits, String ownBucket) {
    MinioQuorum quorum = new MinioQuorum(settings, limits);
    return new MinioStore(new S3Store(quorum.transport), quorum, limits, ownBucket);
  }

  /** The other buckets whose files this key can read from the disks. It fails on other stores. */
  public Set<String> otherBucketsInReach() throws IOException {
    Set<String> buckets = MinioDiskNames.buckets(quorum.transport);
    buckets.remove(ownBucket);
    return buckets;
  }

  @Override
  public StorageSettings settings() {
    return plain.settings();
  }

  @Override
  public void ensureBucket() throws IOException {
    plain.ensureBucket();
  }

  @Override
  public RequestCounts requests() {
    return plain.requests();
  }

  @Override
  public RemoteStore bucket(String name) {
    return name.equals(settings().bucket())
        ? this
        : others.computeIfAbsent(name, _ -> open(settings().withBucket(name), limits, ownBucket));
  }

  @Override
  public long sentBytes() {
    long sent = plain.sentBytes();
    for (MinioStore other : others.values()) {
      sent += other.sentBytes();
    }
    return sent;
  }

  @Override
  public SentReads sentReads() {
    SentReads reads = plain.sentReads();
    for (MinioStore other : others.values()) {
      reads = reads.plus(other.sentReads());
    }
    return reads;
  }

  @Override
  public String put(String key, byte[] bytes) throws IOException {
    return needsExclusivePut(key)
        ? new ExclusivePut(this, quorum.transport).put(key, bytes)
        : plain.put(key, bytes);
  }

  @Override
  public boolean putCleanly(String key, byte[] bytes) throws IOException {
    if (!needsExclusivePut(key)) {
      return plain.putCleanly(key, bytes);
    }
    put(key, bytes);
    return true;
  }

  @Override
  public boolean latePutsDestroy() {
    return hasSeveralNodes();
  }

  /** No other store needs its aborts, and on Ceph one that meets a completion ruins the object. */
  private boolean needsExclusivePut(String key) throws IOException {
    return hasSeveralNodes() && ExclusivePut.isNeededFor(key) && quorum.mayBeMinio(key);
  }

  /** One endpoint may be a load balancer's. */
  private boolean hasSeveralNodes() {
    Optional<MinioDisks> disks = quorum.disks();
    return quorum.transport.nodes() > 1 || (disks.isPresent() && disks.get().nodes().size() > 1);
  }

  /** MinIO checks its disks only as it reads them. */
  @Override
  public OptionalLong checksumOnDisk(String key, long size) throws IOException {
    OptionalLong reported = plain.checksumOnDisk(key, size);
    if (reported.isPresent()) {
      return reported;
    }
    try (var in = new CheckedInputStream(read(key, 0, size, null), new CRC32C())) {
      in.transferTo(OutputStream.nullOutputStream());
      return OptionalLong.of(in.getChecksum().getValue());
    } catch (NoSuchObjectException | ObjectChangedException e) {
      return OptionalLong.of(UNREADABLE);
    } catch (S3Exception e) {
      if (e.status() != 404 && e.status() != DamagedObjectException.STATUS) {
        throw e;
      }
      return OptionalLong.of(UNREADABLE);
    }
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    return new MinioListing(quorum, plain, prefix, ownBucket).all();
  }

  @Override
  public List<ObjectInfo> listSome(String prefix) throws IOException {
    return new MinioListing(quorum, plain, prefix, ownBucket).firstPage();
  }

  @Override
  public Optional<RangeLister> ranges() {
    return Optional.empty();
  }

  @Override
  public void verifyListing(String prefix, List<ObjectInfo> listed) throws IOException {
    MinioDisks assumed = quorum.disks().orElse(null);
    if (assumed == null) {
      return;
    }
    // The listing may rest on a count of the disks from before a node went away.
    quorum.expireCount();
    var _ = listSome(prefix);
    MinioDisks disks = quorum.disks().orElse(assumed);
    if (!disks.nodes().equals(assumed.nodes()) && !Set.copyOf(listed).containsAll(list(prefix))) {
      throw new IOException(
          "a MinIO node came or went while '%s' was listed, and files were missed; run this again"
              .formatted(prefix));
    }
    HiddenObjects.requireNone(quorum, disks, this, prefix, listed);
  }

  @Override
  public boolean hidesFolders() {
    return true;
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
    return remove(keys, gate, false);
  }

  @Override
  public boolean deleteAgain(List<String> keys, Gate gate) throws IOException {
    return remove(keys, gate, true);
  }

  /** A check takes four requests a key, so this checks only one key of each batch. */
  @Override
  public void discard(List<String> keys) throws IOException {
    var _ =
        new S3Delete(quorum.transport, Gate.OPEN, batch -> quorum.ofDelete(batch.subList(0, 1)))
            .inBatches(keys);
  }

  /**
   * MinIO sends a batch to its peers over other connections than those that the quorum's check
   * tries, and acknowledges it even if few disks got it. A single delete is refused then.
   */
  private boolean remove(List<String> keys, Gate gate, boolean wasTried) throws IOException {
    S3Delete delete = new S3Delete(quorum.transport, gate, quorum::ofDelete);
    if (!hasSeveralNodes()) {
      return delete.inBatches(keys);
    }
    AtOnce.Question isDeletedCleanly =
        key -> {
          boolean clean = delete.one(key);
          boolean mayBeCutOff = (wasTried || !clean) && !quorum.isAnotherStore();
          return (!mayBeCutOff || CutOffDelete.finish(quorum, key, gate)) && clean;
        };
    return AtOnce.failing(keys, isDeletedCleanly).isEmpty();
  }

  @Override
  public void close() {
    plain.close();
    others.values().forEach(MinioStore::close);
  }
}
