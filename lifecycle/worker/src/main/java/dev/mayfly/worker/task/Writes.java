package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.ObjectRef;
import dev.mayfly.protocol.Bundles;
import dev.mayfly.protocol.Layout;
import dev.mayfly.storage.AnyBucket;
import dev.mayfly.storage.BucketKey;
import dev.mayfly.storage.LastingPut;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.s3.S3Store;
import dev.mayfly.storage.s3.ScratchBuckets;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's new objects. They upload in the background, and a writer waits only when too many
 * bytes are queued. Thread-safe, though each writer belongs to one thread.
 */
final class Writes {
  private static final int SMALL_WRITE_BYTES = 256 << 10;

  /** An object of unknown size is one request up to this, and else streams in such chunks. */
  private static final int CHUNK = ObjectStore.Upload.PART_BYTES;

  /** A larger request would cost too much to repeat. */
  private static final int LARGEST_CHUNK = 128 << 20;

  /** An object up to this size needs no turn. Its time is mostly that of any request. */
  private static final int FREE_BYTES = 1 << 20;

  /** A group of commits writes two small files for each of them. */
  private static final int COMMIT_TRANSFERS = 48;

  private static final int FIRST_BUFFER = 8 << 10;

  /** With its number, an object's name then fits the 255 bytes that a store on a disk allows. */
  private static final int LONGEST_EXTENSION = 200;

  /** What an object counts for at least, so that the window bounds their number too. */
  private static final int LEAST_CHARGE = 256 << 10;

  /**
   * The objects that were finished between two checkpoints.
   *
   * @param segments as they are known before storage has answered
   * @param durable completes when they all are, with the segments as they are to be committed
   */
  record Batch(List<ObjectRef> segments, CompletableFuture<List<ObjectRef>> durable) {}

  @FunctionalInterface
  private interface Transfer {
    void run() throws IOException;
  }

  private final Sandbox sandbox;
  private final String folder;
  private final boolean publishes;
  private final int scratchBuckets;
  private final LeaseRef lease;
  private final Activity activity;
  private final WriteTurns turns;
  private final Semaphore window;
  private final LogSpace log;
  private final Set<Writer> open = new HashSet<>();
  private final Map<String, CompletableFuture<Void>> uploads = new HashMap<>();
  private final List<Writer> segments = new ArrayList<>();

  /** By key, for the segments that the next checkpoint will commit. */
  private final Map<String, ByteString> notes = new HashMap<>();

  private final Set<String> bundleable = new HashSet<>();
  private final Set<String> tableFiles = new HashSet<>();

  private final AtomicLong bufferedBytes = new AtomicLong();
  private volatile long uncommittedBytes;
  private volatile @Nullable Executor forCommit;
  private int created;
  private int finished;
  private long handedOver;

  Writes(
      Sandbox sandbox,
      String folder,
      Grant grant,
      Activity activity,
      WriteTurns turns,
      LogSpace log) {
    this.log = log;
    this.turns = turns;
    this.publishes = !grant.getIntermediate();
    this.scratchBuckets = grant.getScratchBuckets();
    this.lease = grant.getLease();
    this.sandbox = sandbox;
    this.folder = folder;
    this.activity = activity;
    sandbox.freeTransfers();
    window = new Semaphore(Math.clamp(sandbox.uploadWindow(), CHUNK, Integer.MAX_VALUE));
  }

  /** A stage whose segments are published has room in the log only if they are a query's answer. */
  ObjectWriter createSegment(String extension, boolean passing) throws IOException {
    requireExtension(extension);
    Writer writer = create(extension, true, /* scratch= */ passing && !publishes);
    writer.mayBeLogged = passing || publishes;
    return writer;
  }

  private static void requireExtension(String extension) {
    if (extension.isEmpty()
        || extension.length() > LONGEST_EXTENSION
        || !extension
            .chars()
            .allMatch(c -> c == '.' || (c < 128 && Character.isLetterOrDigit(c)))) {
      throw new BadInputException(
          "\"%s\" is not a file extension, which has up to %d letters, digits and dots"
              .formatted(extension, LONGEST_EXTENSION));
    }
  }

  /** From now on it writes a table's metadata, on which the next commit will build. */
  void beginCommit() {
    Semaphore places = new Semaphore(COMMIT_TRANSFERS);
    forCommit =
        transfer ->
            Thread.startVirtualThread(
                () -> {
                  places.acquireUninterruptibly();
                  try {
                    transfer.run();
                  } finally {
                    places.release();
                  }
                });
  }

  ObjectWriter createState() throws IOException {
    return createUnlisted("state");
  }

  /** An object that is no segment, so a checkpoint must name it in some other way. */
  ObjectWriter createUnlisted(String extension) throws IOException {
    return create(extension, false, /* scratch= */ false);
  }

  /** State that the task's own code keeps. */
  ObjectWriter createSpill() throws IOException {
    return create("state", false, /* scratch= */ true);
  }

  /** Only what a roll-back makes again may go to a scratch bucket. */
  private synchronized Writer create(String extension, boolean segment, boolean scratch)
      throws IOException {
    activity.checkLive();
    String mark =
        scratch && scratchBuckets > 0
            ? ScratchBuckets.markOf(1 + Math.floorMod(lease.getToken() + created, scratchBuckets))
            : "";
    Writer writer = new Writer(folder + created++ + mark + "." + extension, segment);
    open.add(writer);
    return writer;
  }

  /** A segment in this attempt's folder under another one than the job's. It is never logged. */
  synchronized ObjectWriter createIn(String other, String extension) throws IOException {
    requireExtension(extension);
    activity.checkLive();
    String attempt = folder.substring(folder.lastIndexOf('/', folder.length() - 2) + 1);
    Writer writer = new Writer(other + attempt + created++ + "." + extension, true);
    open.add(writer);
    return writer;
  }

  /** Gives a segment its note, if no checkpoint has taken the segment yet. */
  synchronized void annotate(String key, ByteString note) {
    notes.put(key, note);
    uncommittedBytes += note.size();
  }

  synchronized void allowBundling(String key) {
    if (log.contentOf(key) == null) {
      bundleable.add(key);
    }
  }

  /** No other job may have a segment that its readers are not shown, since all may be published. */
  synchronized void allowStoringNoteOf(String tableFile) {
    if (Layout.isOfCatalogJob(folder)) {
      tableFiles.add(tableFile);
    }
  }

  boolean keepsNotesInStorage() {
    return sandbox.bundlesSegmentsOf(lease.getJob());
  }

  /** Stores the new segments' notes, if the job has had its room for those in the log. */
  void spareTheLog() throws IOException {
    if (keepsNotesInStorage()) {
      storeNotesOfTableFiles();
      if (!publishes) {
        bundle();
      }
    }
  }

  /** The log must know a table's files one by one, so only their notes leave it. */
  private void storeNotesOfTableFiles() throws IOException {
    List<ObjectRef> noted = takeNotesOfTableFiles();
    if (!noted.isEmpty()) {
      Writer list = create(BundleReader.NOTES, true, /* scratch= */ false);
      list.write(Bundles.list(noted));
      var _ = list.finish(0);
    }
  }

  private synchronized List<ObjectRef> takeNotesOfTableFiles() {
    List<ObjectRef> noted = new ArrayList<>();
    for (Writer writer : segments) {
      ByteString note = tableFiles.contains(writer.key) ? notes.remove(writer.key) : null;
      if (note != null) {
        noted.add(ObjectRef.newBuilder().setKey(writer.key).setNote(note).build());
        // Its note has them, and no manifest will need them.
        writer.ref = writer.ref.toBuilder().clearBlockCrc32C().build();
      }
    }
    return noted;
  }

  /**
   * Puts one bundle in the place of the new segments that allow it. Its list uploads beside them.
   */
  private void bundle() throws IOException {
    List<ObjectRef> members = takeBundleable();
    if (members.isEmpty()) {
      return;
    }
    Writer list = create("bundle", true, /* scratch= */ false);
    list.write(Bundles.list(members));
    list.ref = Bundles.of(ObjectRefs.toRef(list.finish(0)), members);
  }

  private synchronized List<ObjectRef> takeBundleable() {
    List<ObjectRef> members =
        segments.stream()
            .filter(writer -> bundleable.contains(writer.key))
            .map(this::withNote)
            .toList();
    segments.removeIf(writer -> bundleable.contains(writer.key));
    return members;
  }

  private ObjectRef withNote(Writer writer) {
    return writer.ref.toBuilder().setNote(notes.getOrDefault(writer.key, ByteString.EMPTY)).build();
  }

  /** About how much of the next checkpoint its segments and their notes will take. */
  long uncommittedBytes() {
    return uncommittedBytes;
  }

  /** How many objects have been finished so far. */
  synchronized int objectCount() {
    return finished;
  }

  /** How many bytes have been queued for upload so far. */
  synchronized long byteCount() {
    return handedOver;
  }

  /** Waits until an object can be read, if this attempt is still uploading it. */
  void awaitDurable(StoredObject object) throws IOException {
    CompletableFuture<Void> upload;
    synchronized (this) {
      upload = uploads.get(object.key());
    }
    if (upload != null) {
      await(upload);
    }
  }

  /** Returns the segments that are new since the last call. None may be half written. */
  synchronized Batch takeBatch() {
    for (Writer writer : open) {
      if (writer.segment) {
        throw new BadInputException(
            "the task left a segment open: call finish() on it in snapshot() and in the last step");
      }
    }
    // A failed upload stays, so no later checkpoint can pass over it.
    uploads.values().removeIf(upload -> upload.isDone() && !upload.isCompletedExceptionally());
    List<Writer> taken = List.copyOf(segments);
    for (Writer writer : taken) {
      writer.ref = withNote(writer);
    }
    segments.clear();
    notes.clear();
    bundleable.clear();
    tableFiles.clear();
    uncommittedBytes = 0;
    return new Batch(
        taken.stream().map(Writer::ref).toList(),
        CompletableFuture.allOf(uploads.values().toArray(new CompletableFuture<?>[0]))
            .thenApply(_ -> taken.stream().map(Writer::ref).toList()));
  }

  /** Discards the objects that were never finished. */
  synchronized void close() {
    for (Writer writer : open) {
      writer.discard();
    }
    open.clear();
  }

  private void await(CompletableFuture<Void> upload) throws IOException {
    activity.ledger.flushing(1);
    try {
      upload.get();
    } catch (InterruptedException e) {
      throw interrupted();
    } catch (ExecutionException e) {
      throw new IOException(e.getCause());
    } finally {
      activity.ledger.flushing(-1);
    }
  }

  private static InterruptedIOException interrupted() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("interrupted while waiting for an upload");
  }

  private final class Writer extends ObjectWriter {
    private final String key;
    private final boolean segment;
    private final CRC32C crc = new CRC32C();
    private final List<Integer> blockCrcs = new ArrayList<>();
    private byte[] buffer = new byte[0];
    private int chunkBytes = CHUNK;
    private int count;
    private long size;
    private boolean mayBeLogged;
    private boolean done;
    private volatile ObjectRef ref = ObjectRef.getDefaultInstance();
    private volatile String etag = "";

    /** The last of this object's transfers, which run one after another. */
    private volatile CompletableFuture<Void> tail = CompletableFuture.completedFuture(null);

    /** Touched only by those transfers. */
    private ObjectStore.@Nullable Upload upload;

    Writer(String key, boolean segment) {
      this.key = key;
      this.segment = segment;
    }

    @Override
    public String key() {
      return key;
    }

    /** Output keeps the usual chunks, which are whole numbers of its checked blocks. */
    @Override
    public void expect(long bytes) {
      if (!publishes && buffer.length == 0 && bytes > 0) {
        long room = sandbox.uploadWindow();
        // Of several chunks, one is sent while the next waits.
        long most =
            Math.clamp(
                bytes <= Math.min(room, LARGEST_CHUNK) ? room : room / 2, CHUNK, LARGEST_CHUNK);
        long even = Math.ceilDiv(bytes, Math.ceilDiv(bytes, most));
        chunkBytes = (int) Math.max(CHUNK, even);
        resize((int) Math.min(bytes, chunkBytes));
      }
    }

    @Override
    public void write(int value) throws IOException {
      if (count == buffer.length) {
        makeRoom(1);
      }
      buffer[count++] = (byte) value;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      Objects.checkFromIndexSize(offset, length, bytes.length);
      for (int copied = 0; copied < length; ) {
        if (count == buffer.length) {
          makeRoom(length - copied);
        }
        int part = Math.min(length - copied, buffer.length - count);
        System.arraycopy(bytes, offset + copied, buffer, count, part);
        count += part;
        copied += part;
      }
    }

    private void makeRoom(int wanted) throws IOException {
      checkOpen();
      if (buffer.length < chunkBytes) {
        long needed = Math.max(2L * count, (long) count + wanted);
        resize(Math.clamp(needed, FIRST_BUFFER, chunkBytes));
      } else {
        byte[] chunk = buffer;
        enqueue(() -> upload().writePart(chunk));
        buffer = new byte[chunkBytes];
      }
    }

    /** A hand-off must leave time for a segment's large buffer. The pacer allows for the state. */
    private void resize(int length) {
      int change = timed(length) - timed(buffer.length);
      buffer = Arrays.copyOf(buffer, length);
      if (change != 0) {
        turns.buffered(bufferedBytes.addAndGet(change));
      }
    }

    private int timed(int length) {
      return segment && length > SMALL_WRITE_BYTES ? length : 0;
    }

    @Override
    public StoredObject finish(long rows) throws IOException {
      checkOpen();
      byte[] rest = count == buffer.length ? buffer : Arrays.copyOf(buffer, count);
      if (forCommit != null && size == 0) {
        sandbox.known().put(key, rest);
      }
      ByteString content = mayBeLogged && size == 0 ? log.take(key, rest) : null;
      if (content == null) {
        enqueue(size == 0 ? () -> put(rest) : () -> commit(rest));
      } else {
        crc.update(rest);
        size = rest.length;
        count = 0;
      }
      done = true;
      resize(0);
      StoredObject object = new StoredObject(key, size, (int) crc.getValue(), rows);
      synchronized (Writes.this) {
        open.remove(this);
        uploads.put(key, tail);
        finished++;
        if (segment) {
          ref = ObjectRefs.toRef(object).toBuilder().addAllBlockCrc32C(blockCrcs).build();
          if (content != null) {
            ref = ref.toBuilder().setContent(content).build();
          }
          segments.add(this);
          activity.ledger.gaveRows(rows);
          uncommittedBytes += ref.getSerializedSize();
        }
      }
      return object;
    }

    /** Only output carries its ETag. Every other segment is checked by the task that reads it. */
    ObjectRef ref() {
      return publishes ? ref.toBuilder().setEtag(etag).build() : ref;
    }

    private void checkOpen() throws IOException {
      activity.checkLive();
      if (done) {
        throw new IllegalStateException(key + " is already finished");
      }
      if (tail.isCompletedExceptionally()) {
        await(tail);
      }
    }

    /** Passes the buffer's bytes to a transfer. */
    private void enqueue(Transfer transfer) throws IOException {
      int length = count;
      int charge = Math.max(length, LEAST_CHARGE);
      activity.ledger.flushing(1);
      try {
        window.acquire(charge);
      } catch (InterruptedException e) {
        throw interrupted();
      } finally {
        activity.ledger.flushing(-1);
      }
      crc.update(buffer, 0, length);
      if (segment && publishes && size + length > InputFile.BLOCK_BYTES) {
        checksumBlocks(length);
      }
      size += length;
      count = 0;
      synchronized (Writes.this) {
        handedOver += length;
      }
      WriteTurns pacing = size > FREE_BYTES ? turns : WriteTurns.AT_ONCE;
      activity.ledger.awaitingTurn(1);
      CompletableFuture<Void> turn =
          pacing.ask(length).whenComplete((_, _) -> activity.ledger.awaitingTurn(-1));
      tail =
          CompletableFuture.allOf(tail, turn)
              .thenRunAsync(
                  () -> run(transfer, length),
                  Objects.requireNonNullElseGet(forCommit, sandbox::transfers))
              .whenComplete(
                  (_, failure) -> {
                    window.release(charge);
                    pacing.ended(failure == null ? length : 0);
                  });
    }

    /** The buffer starts at a block, since a chunk is a whole number of them. */
    private void checksumBlocks(int length) {
      for (int start = 0; start < length; start += InputFile.BLOCK_BYTES) {
        CRC32C block = new CRC32C();
        block.update(buffer, start, Math.min(InputFile.BLOCK_BYTES, length - start));
        blockCrcs.add((int) block.getValue());
      }
    }

    private void run(Transfer transfer, int length) {
      long began = System.nanoTime();
      activity.ledger.writing(1);
      try {
        activity.checkLive();
        activity.wrote();
        if (length <= SMALL_WRITE_BYTES && upload == null) {
          activity.awaits(key);
        } else {
          activity.sends(key);
        }
        transfer.run();
        activity.moved(length + 1L);
        activity.ledger.wrote(length, System.nanoTime() - began);
      } catch (IOException e) {
        abort();
        // Nobody expects the cluster's own bucket to deny it for long.
        boolean denied =
            BucketKey.parse(key) != null && (S3Store.isDenial(e) || S3Store.lacksBucket(e));
        throw new CompletionException(new StorageException("write", key, e, denied));
      } finally {
        activity.answered();
        activity.ledger.writing(-1);
      }
    }

    private ObjectStore.Upload upload() throws IOException {
      if (upload == null) {
        upload = new AnyBucket(sandbox.store()).upload(key);
      }
      return upload;
    }

    private void put(byte[] whole) throws IOException {
      ObjectStore store = new AnyBucket(sandbox.store());
      etag = publishes && segment ? LastingPut.put(store, key, whole) : store.put(key, whole);
    }

    private void commit(byte[] rest) throws IOException {
      try (ObjectStore.Upload whole = upload()) {
        whole.writePart(rest);
        etag = whole.commit();
      }
      upload = null;
    }

    void discard() {
      if (size > 0) {
        tail = tail.thenRunAsync(this::abort, sandbox.transfers());
      }
    }

    private void abort() {
      try {
        if (upload != null) {
          upload.close();
        }
      } catch (IOException e) {
        // The scheduler sweeps the parts of a dead attempt.
      }
    }
  }
}
