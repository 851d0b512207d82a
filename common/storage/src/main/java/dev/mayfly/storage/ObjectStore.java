package dev.mayfly.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One bucket. Mayfly asks only that it keeps what it acknowledged. Implementations are thread-safe
 * and retry passing faults, so an exception from a write means that its outcome is unknown.
 */
public interface ObjectStore {
  /** In place of the checksum of an object that is missing or damaged. */
  long UNREADABLE = -1;

  /** Stores an object durably and atomically, and returns its ETag. */
  String put(String key, byte[] bytes) throws IOException;

  /** As {@link #put}, and returns false if a try failed, and so may yet take effect. */
  default boolean putCleanly(String key, byte[] bytes) throws IOException {
    put(key, bytes);
    return true;
  }

  default DiskSeen diskSeen() {
    return DiskSeen.NOTHING;
  }

  /** Whether a late try of a {@link #put} can destroy its object. See {@link LastingPut}. */
  default boolean latePutsDestroy() {
    return false;
  }

  /** Starts an object of any size, which is sent in parts with bounded memory. */
  Upload upload(String key) throws IOException;

  /**
   * Streams {@code [offset, offset + length)}, and resumes by itself after a stall or a cut.
   *
   * @param etag if not null, the version that the object must still have
   * @throws NoSuchObjectException if it is missing
   * @throws ObjectChangedException if it has another version, or ends before the range does
   */
  InputStream read(String key, long offset, long length, @Nullable String etag) throws IOException;

  /**
   * Tells the size of an object that is about to be read, which can spare its first read a request.
   *
   * @return the size of the blocks to which its reads will probably be widened, or 1
   */
  default int expectReads(ObjectInfo object) {
    return 1;
  }

  /** As {@link #read}, for a caller that has checksums of its own. It may fetch fewer bytes. */
  default InputStream readUnchecked(String key, long offset, long length, @Nullable String etag)
      throws IOException {
    return read(key, offset, length, etag);
  }

  /**
   * Returns a whole, small object.
   *
   * @throws NoSuchObjectException if it is missing
   */
  byte[] get(String key) throws IOException;

  /** Describes an object, if it exists. */
  Optional<ObjectInfo> head(String key) throws IOException;

  /** Whether an object exists. It may be quicker than {@link #head} if it does not. */
  default boolean has(String key) throws IOException {
    return head(key).isPresent();
  }

  /** As {@link #has(String)}, for a request that must first pass the gate. */
  default boolean has(String key, Gate gate) throws IOException {
    gate.pass();
    return has(key);
  }

  /**
   * The unsigned CRC32C of what the store's disks hold, or {@link #UNREADABLE}. The bundled store
   * works it out itself, and from MinIO the object is read. It is empty for stores such as S3,
   * which guard their own bytes.
   */
  default OptionalLong checksumOnDisk(String key, long size) throws IOException {
    return OptionalLong.empty();
  }

  /** Lists every object whose key starts with the prefix, in key order. */
  List<ObjectInfo> list(String prefix) throws IOException;

  /** Lists as many of those as one request gives, which may be none although there are some. */
  default List<ObjectInfo> listSome(String prefix) throws IOException {
    return list(prefix);
  }

  /** Empty if only a whole listing can be believed, as on MinIO. */
  default Optional<RangeLister> ranges() {
    return Optional.empty();
  }

  /**
   * Shows the keys under a prefix, which may be too many to hold. Unlike {@link #list}, it may miss
   * some on MinIO, and it ends where the store denies it.
   */
  default void browse(String prefix, Consumer<String> keys) throws IOException {
    list(prefix).forEach(object -> keys.accept(object.key()));
  }

  /** Whether an object leaves the folder of the same name out of all listings, as on MinIO. */
  default boolean hidesFolders() {
    return false;
  }

  /**
   * Throws unless a listing has left nothing out. A store whose listings can be believed does
   * nothing. On MinIO it takes several requests, so it is for the listings that decide a job's
   * rows.
   */
  default void verifyListing(String prefix, List<ObjectInfo> listed) throws IOException {}

  /** Deletes objects. A missing one is no error. */
  void delete(List<String> keys) throws IOException;

  /** As {@link #delete}, and returns false if a try failed, and so may yet take effect. */
  default boolean deleteCleanly(List<String> keys) throws IOException {
    delete(keys);
    return true;
  }

  /** As {@link #deleteCleanly(List)}, and each try is sent only once it has passed the gate. */
  default boolean deleteCleanly(List<String> keys, Gate gate) throws IOException {
    gate.pass();
    return deleteCleanly(keys);
  }

  /**
   * As {@link #deleteCleanly(List, Gate)}, for keys that an interrupted command may have half
   * written or half deleted. MinIO neither shows nor deletes such an object while a node that has
   * it is down, so the keys must come from that command's notes, and not from a listing.
   */
  default boolean deleteAgain(List<String> keys, Gate gate) throws IOException {
    return deleteCleanly(keys, gate);
  }

  /**
   * Is asked when a try has its connection, and ends the request by throwing. A store that restarts
   * after that, perhaps on another disk, never gets the try.
   */
  interface Gate {
    Gate OPEN = () -> {};

    void pass() throws IOException;

    /**
     * An object without which the bundled store refuses the request. Unlike {@link #pass}, that
     * also holds behind a proxy that delays the request, or sends it to another disk.
     */
    default Optional<String> witness() {
      return Optional.empty();
    }
  }

  /** As {@link #delete} with fewer requests, for objects that do no harm if a few of them stay. */
  default void discard(List<String> keys) throws IOException {
    delete(keys);
  }

  /** Discards the parts of unfinished uploads whose keys start with the prefix. */
  default void abortUploads(String prefix) throws IOException {
    abortUploads(prefix, _ -> true);
  }

  /** As {@link #abortUploads(String)}, for the chosen keys only. */
  void abortUploads(String prefix, Predicate<String> chosen) throws IOException;

  /** An upload that has begun, and has been neither completed nor aborted. */
  record Unfinished(String key, String id) {}

  /** Lists those whose keys start with the prefix. MinIO knows only what one process began. */
  default List<Unfinished> unfinishedUploads(String prefix) throws IOException {
    return List.of();
  }

  /** Sees to it that an upload is never completed from now on. One that has ended is no error. */
  default void abort(Unfinished upload) throws IOException {}

  /** Another bucket at the same servers, with the same credentials. For its own name, itself. */
  default ObjectStore bucket(String name) {
    throw new UnsupportedOperationException("this store has only one bucket");
  }

  /** One of its scratch buckets. A store that can have none gives itself. */
  default ObjectStore scratch(int number) {
    return this;
  }

  /**
   * Says how fast other clients' large writes go at present. A store that repeats late requests
   * then takes a write for hung after a few times its usual time.
   */
  default void expectWritesAt(long bytesPerSecond) {}

  /** Grows while large writes are on their way, which tells a slow write from a hung one. */
  default long sentBytes() {
    return 0;
  }

  /** Whether a request about this key has failed, and is still being tried. */
  default boolean isRetrying(String key) {
    return false;
  }

  /** Counts the reads of any bucket. */
  default SentReads sentReads() {
    return new SentReads(0, 0);
  }

  /** An object being written. It appears on {@link #commit}; closing it first discards it. */
  abstract class Upload extends OutputStream {
    /** The size of the parts in which a large object is sent. */
    public static final int PART_BYTES = 16 << 20;

    /**
     * Reads through the bytes that are about to be written, so that their checksums are stored with
     * them, and pinned reads are checked. A staged upload of one part has those anyway.
     */
    public void preview(InputStream bytes, long size) throws IOException {}

    /**
     * Writes bytes that can be sent at once as one part, if they are at least {@link #PART_BYTES}.
     */
    public void writePart(byte[] part) throws IOException {
      write(part);
    }

    /**
     * Ends the writing and sends all bytes, so that only the commit is left. The commit then takes
     * effect at most once, however late one of its tries arrives. A key that is written with
     * different bytes at different times needs this.
     */
    public void stage() throws IOException {}

    /** Has the store begin it at once, which shows whether it permits a write at this key. */
    public void begin() throws IOException {}

    /** By what others can abort it, once it is staged. Empty in a store where they can't. */
    public String id() {
      return "";
    }

    /** Makes the object durable and visible, and returns its ETag. */
    public abstract String commit() throws IOException;
  }
}
