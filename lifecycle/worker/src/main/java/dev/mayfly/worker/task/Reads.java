package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.CheckedInput;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.LostObjectException;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.Slice;
import dev.mayfly.storage.AnyBucket;
import dev.mayfly.storage.BucketKey;
import dev.mayfly.storage.DamagedObjectException;
import dev.mayfly.storage.Keys;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.ReadDeniedException;
import dev.mayfly.storage.s3.S3Store;
import dev.mayfly.worker.task.Deliveries.Delivery;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** One attempt's reads: counted, checked, and failing with the right party's fault. Thread-safe. */
final class Reads {
  private static final int MOST_SUSPECTS = 8;

  /**
   * Bytes to read.
   *
   * @param etag set for a user's file, and only then
   * @param hasBlockChecksums whether {@link CheckedInput} checks it, so that the store need not
   */
  private record Range(
      String key,
      long offset,
      long length,
      @Nullable String etag,
      Checksum checksum,
      boolean hasBlockChecksums) {
    Range(String key, long offset, long length, Checksum checksum) {
      this(key, offset, length, null, checksum, false);
    }

    InputStream readFrom(ObjectStore store) throws IOException {
      return hasBlockChecksums && BucketKey.parse(key) == null
          ? store.readUnchecked(key, offset, length, BucketKey.pin(etag))
          : BucketKey.read(store, key, offset, length, etag);
    }
  }

  private final ObjectStore store;
  private final String jobFolder;
  private final LogSpace log;
  final Activity activity;
  private final CheckedInput inputs = new CheckedInput(this::openUnchecked);
  private final Deliveries deliveries = new Deliveries();
  private final Set<Stream> open = ConcurrentHashMap.newKeySet();

  /**
   * The latest reads that have a checksum, but have not reached it. Guarded by itself. A range is
   * no key, since a record's first hashCode costs a cold JVM 10 ms.
   */
  private final SequencedMap<Checksum, Range> suspects = new LinkedHashMap<>();

  /** The first input file to be opened, and whether it was followed by another. */
  private @Nullable InputFile firstInput;

  private boolean severalInputs;

  /** Only for a commit stage. */
  volatile @Nullable CommitReads metadata;

  Reads(ObjectStore store, String jobFolder, Activity activity, LogSpace log) {
    this.log = log;
    this.store = store;
    this.jobFolder = jobFolder;
    this.activity = activity;
  }

  InputStream open(InputFile file, long offset, long length) throws IOException {
    noteInput(file);
    CommitReads spared = metadata;
    if (spared != null
        && offset == 0
        && length == file.size()
        && length <= KnownFiles.MOST_BYTES
        && file.etag().isEmpty()) {
      return new ByteArrayInputStream(spared.read(file, this::whole));
    }
    var _ = blockBytes(file);
    return inputs.read(file, offset, length);
  }

  byte[] whole(InputFile file) throws IOException {
    var _ = blockBytes(file);
    try (InputStream in = inputs.read(file, 0, file.size())) {
      return in.readAllBytes();
    }
  }

  /** The same, on another attempt's bill. */
  byte[] readFor(InputFile file, Activity payer) throws IOException {
    payer.payForARead();
    return whole(file);
  }

  /** Also tells the store of the file's size. */
  int blockBytes(InputFile file) {
    return file.checksums().isEmpty()
        ? BucketKey.expectReads(store, file.key(), file.size(), file.etag())
        : file.blockBytes();
  }

  /** S3 bills a listing as a write. */
  List<InputFile> list(String prefix, String after, int wanted) throws IOException {
    activity.checkLive();
    activity.wrote();
    activity.awaitsRead(prefix);
    try {
      List<ObjectInfo> page = BucketKey.page(store, prefix, after, wanted);
      activity.moved(1 + page.size());
      return page.stream()
          .map(
              each ->
                  new InputFile(each.key(), each.size(), each.etag()).modifiedAt(each.storedAtMs()))
          .toList();
    } catch (IOException e) {
      throw new StorageException("list", prefix, e, S3Store.isDenial(e));
    } finally {
      activity.readAnswered();
    }
  }

  long sizeOf(String name) throws IOException {
    activity.checkLive();
    activity.read();
    activity.awaitsRead(name);
    try {
      return new AnyBucket(store)
          .head(name)
          .map(ObjectInfo::size)
          .orElseThrow(() -> new BadInputException(name + " is missing"));
    } catch (IOException e) {
      throw new StorageException(
          "read", name, e, e instanceof ReadDeniedException || S3Store.isDenial(e));
    } finally {
      activity.readAnswered();
    }
  }

  private synchronized void noteInput(InputFile file) {
    firstInput = firstInput == null ? file : firstInput;
    severalInputs |= !firstInput.key().equals(file.key());
  }

  /** The name of the input file, if only one was opened. Of several, any may be read ahead. */
  synchronized @Nullable String onlyInput() {
    return firstInput == null || severalInputs ? null : firstInput.name();
  }

  private InputStream openUnchecked(InputFile file, long offset, long length) throws IOException {
    return open(
        new Range(
            file.key(), offset, length, file.etag(), Checksum.NONE, !file.checksums().isEmpty()));
  }

  InputStream open(StoredObject object, long offset, long length) throws IOException {
    Objects.checkFromIndexSize(offset, length, object.size());
    ByteString logged = log.contentOf(object.key());
    if (logged != null) {
      activity.checkLive();
      activity.moved(length);
      return logged.substring((int) offset, (int) (offset + length)).newInput();
    }
    return open(range(object, offset, length), deliveries.begin(object, offset));
  }

  private static Range range(StoredObject object, long offset, long length) {
    Checksum checksum = length == object.size() ? Checksum.crc32c(object.crc32c()) : Checksum.NONE;
    return new Range(object.key(), offset, length, checksum);
  }

  /** Whether an object that the task calls lost proves, within a time, to have reached it whole. */
  boolean deliveredSoundly(String key, Duration limit) {
    return deliveries.wereSound(key, object -> open(range(object, 0, object.size())), limit);
  }

  InputStream open(Blob blob) throws IOException {
    return blob.hasStored() ? open(range(blob.getStored())) : blob.getInline().newInput();
  }

  private Range range(Slice slice) {
    Checksum checksum =
        slice.hasCrc32C() ? Checksum.crc32c(slice.getCrc32C()) : Checksum.sha256(slice.getSha256());
    return new Range(jobFolder + slice.getName(), slice.getOffset(), slice.getLength(), checksum);
  }

  private InputStream open(Range range) throws IOException {
    return open(range, null);
  }

  private InputStream open(Range range, @Nullable Delivery delivery) throws IOException {
    activity.checkLive();
    // Checked here, since the store's refusal of a name that no store holds would count against it.
    BucketKey other = BucketKey.parse(range.key());
    Keys.check(other == null ? range.key() : other.key());
    if (range.length() == 0) {
      return InputStream.nullInputStream();
    }
    activity.read();
    Stream stream;
    long began = System.nanoTime();
    activity.awaitsRead(range.key());
    try {
      stream = new Stream(range, range.readFrom(store), delivery);
      activity.ledger.readAnswered(System.nanoTime() - began);
    } catch (IOException e) {
      throw blame(range, delivery, e);
    } finally {
      activity.readAnswered();
    }
    open.add(stream);
    if (!range.checksum().equals(Checksum.NONE)) {
      synchronized (suspects) {
        suspects.putLast(range.checksum(), range);
        if (suspects.size() > MOST_SUSPECTS) {
          suspects.pollFirstEntry();
        }
      }
    }
    return stream;
  }

  /**
   * Checks the objects that were read only in part. Their reader may have acted on corrupt bytes
   * that no checksum has covered yet.
   */
  void verifyUnfinished() throws IOException {
    List<Range> ranges;
    synchronized (suspects) {
      ranges = new ArrayList<>(suspects.values());
    }
    for (Range range : ranges) {
      verify(range);
    }
  }

  void verify(Slice slice) throws IOException {
    verify(range(slice));
  }

  private void verify(Range range) throws IOException {
    try (InputStream in = open(range)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
  }

  /** Whether a stream from {@link #open(Blob)} has been read up to its checksum. */
  static boolean isVerified(InputStream stream) {
    return !(stream instanceof Stream stored) || stored.verified;
  }

  /** Closes the streams that job code left open. */
  void close() {
    for (Stream stream : open) {
      stream.close();
    }
  }

  private static IOException blame(Range range, @Nullable Delivery delivery, IOException e) {
    boolean missing = e instanceof NoSuchObjectException;
    if (!missing && !(e instanceof ObjectChangedException)) {
      if (Thread.currentThread().isInterrupted()) {
        // The worker reports no attempt that it has interrupted, so this is the job's own doing.
        return e;
      }
      boolean deniesInput = e instanceof ReadDeniedException && range.etag() != null;
      return new StorageException("read", range.key(), e, deniesInput);
    }
    boolean damaged = e instanceof DamagedObjectException;
    if (range.etag() != null && damaged) {
      throw new BadInputException(String.valueOf(e.getMessage()), e);
    } else if (range.etag() != null) {
      String change = missing ? " was deleted" : " has changed";
      throw new BadInputException(range.key() + change + " since the job was planned", e);
    }
    if (delivery != null) {
      delivery.fail();
    }
    return new LostObjectException(
        range.key(), missing ? "is missing" : damaged ? "is damaged" : "is cut short");
  }

  private final class Stream extends InputStream {
    private final Range range;
    private final InputStream in;
    private final Checksum.Check check;
    private final @Nullable Delivery delivery;
    private long remaining;
    private boolean verified;

    Stream(Range range, InputStream in, @Nullable Delivery delivery) {
      this.delivery = delivery;
      this.range = range;
      this.in = in;
      check = range.checksum().start();
      remaining = range.length();
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      activity.checkLive();
      if (verified) {
        return length == 0 ? 0 : -1;
      }
      int count = remaining == 0 ? 0 : fill(buffer, offset, (int) Math.min(length, remaining));
      check.update(buffer, offset, count);
      if (delivery != null) {
        delivery.add(buffer, offset, count);
      }
      activity.received(count, range.etag() != null);
      remaining -= count;
      if (remaining == 0) {
        close();
        if (!check.passes()) {
          throw new LostObjectException(range.key(), "fails its checksum");
        }
        verified = true;
        synchronized (suspects) {
          suspects.remove(range.checksum());
        }
      }
      return count;
    }

    private void requireOpen() throws IOException {
      if (!open.contains(this)) {
        throw new IOException("the task read " + range.key() + " after it had closed the stream");
      }
    }

    private int fill(byte[] buffer, int offset, int length) throws IOException {
      requireOpen();
      activity.awaitsRead(range.key());
      try {
        int count = in.read(buffer, offset, length);
        if (count < 0) {
          throw new ObjectChangedException(range.key());
        }
        return count;
      } catch (IOException e) {
        // Another of the task's threads may have closed it meanwhile.
        requireOpen();
        throw blame(range, delivery, e);
      } finally {
        activity.readAnswered();
      }
    }

    @Override
    public void close() {
      try {
        if (open.remove(this)) {
          in.close();
        }
      } catch (IOException e) {
        // Nothing more is wanted from it.
      }
    }
  }
}
