package dev.mayfly.storage.s3;

import dev.mayfly.storage.LostUploadException;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Buffers one part at a time. An object that fits in one is a single PUT. Used by one thread. */
public final class S3Upload extends ObjectStore.Upload {
  private static final int MAX_PARTS = 10_000;
  private static final int NO_ROOM = 507;

  /** Parts grow by {@link #PART_BYTES} this often, so an object may have 468 GiB. */
  private static final int PARTS_PER_SIZE = 2_000;

  /** Completion copies the parts on some stores. This allows 50 MB/s. */
  private static final long COMPLETION_BYTES_PER_MILLI = 50_000;

  /**
   * A completion that is cut off can leave the object on too few of MinIO's disks, which then
   * serves it, the old one or a mixture by turns. So there it is awaited this many stalls longer,
   * which outlasts MinIO's wait for a peer.
   */
  private static final int COMPLETION_STALLS = 7;

  private final S3Transport transport;
  private final String key;
  private final ObjectStore.Gate gate;
  private final String mark = S3Put.newMark();
  private final PartList partList = new PartList();
  private byte[] buffer = new byte[8 << 10];
  private int buffered;
  private int parts;
  private long sentBytes;
  private @Nullable String uploadId;

  /** Also set while a part is in flight, so that an upload with a hole can never be committed. */
  private boolean ended;

  private boolean staged;

  /** What the object's metadata says of its bytes, and what has been sent since a preview. */
  private @Nullable BlockChecksums announced;

  private @Nullable BlockChecksums sent;

  S3Upload(S3Transport transport, String key) {
    this(transport, key, ObjectStore.Gate.OPEN);
  }

  /** Each try of a staged upload's completion has to pass the gate. */
  public S3Upload(S3Transport transport, String key, ObjectStore.Gate gate) {
    this.gate = gate;
    this.transport = transport;
    this.key = key;
  }

  @Override
  public void preview(InputStream bytes, long size) throws IOException {
    if (size > 0 && size <= BlockChecksums.LARGEST_OBJECT) {
      announced = BlockChecksums.of(bytes, size);
      sent = new BlockChecksums(size);
    }
  }

  @Override
  public void write(int b) throws IOException {
    makeRoom(1);
    buffer[buffered++] = (byte) b;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    for (int done = 0, count; done < length; done += count) {
      makeRoom(length - done);
      count = Math.min(length - done, buffer.length - buffered);
      System.arraycopy(bytes, offset + done, buffer, buffered, count);
      buffered += count;
    }
  }

  /** Sends it from where it lies, unless it has to be joined to other bytes. */
  @Override
  public void writePart(byte[] part) throws IOException {
    if (buffered > 0 || part.length < partBytes()) {
      write(part);
    } else {
      sendPart(part, part.length);
    }
  }

  /** A plain PUT can be delivered twice, but an upload's id is spent by its first completion. */
  @Override
  public void stage() throws IOException {
    if (uploadId == null && announced == null && buffered > 0) {
      announced = new BlockChecksums(buffered);
      announced.add(buffer, buffered);
    }
    checkOpen();
    if (buffered > 0 || parts == 0) {
      sendPart(buffer, buffered);
    }
    ended = true;
    // Readers ignore the checksums of an object of another size.
    if (announced != null
        && sent != null
        && sentBytes == sent.size
        && !sent.text().equals(announced.text())) {
      throw new IOException("the file for " + key + " changed while it was being sent");
    }
    buffer = new byte[0];
    staged = true;
  }

  @Override
  public void begin() throws IOException {
    if (uploadId == null) {
      S3Request create = new S3Request("POST", key).parameter("uploads", "");
      create.header("x-amz-checksum-algorithm", "CRC32C").header(S3Put.MARK_HEADER, mark);
      if (announced != null) {
        create.header(BlockChecksums.HEADER, announced.text());
      }
      uploadId = Xml.required(transport.call(create).text(), "UploadId");
    }
  }

  @Override
  public String id() {
    return Objects.requireNonNull(uploadId);
  }

  @Override
  public String commit() throws IOException {
    String etag;
    if (uploadId == null) {
      checkOpen();
      ended = true;
      etag = S3Put.send(transport, key, buffer, buffered);
    } else {
      if (!staged) {
        stage();
      }
      staged = false;
      etag = complete(Objects.requireNonNull(uploadId));
      uploadId = null;
    }
    close();
    return etag;
  }

  @Override
  public void close() throws IOException {
    ended = true;
    buffer = new byte[0];
    String unfinished = uploadId;
    uploadId = null;
    if (unfinished != null) {
      abort(transport, key, unfinished);
    }
  }

  public static void abort(S3Transport transport, String key, String uploadId) throws IOException {
    try {
      transport.call(new S3Request("DELETE", key).parameter("uploadId", uploadId));
    } catch (S3Exception e) {
      if (!e.is("NoSuchUpload")) {
        throw e;
      }
    }
  }

  private void checkOpen() throws IOException {
    if (ended) {
      throw new IOException("the upload of " + key + " has ended");
    }
  }

  private void makeRoom(int wanted) throws IOException {
    checkOpen();
    if (buffered < buffer.length) {
      return;
    }
    if (buffered < partBytes()) {
      long size = Math.max(2L * buffered, (long) buffered + wanted);
      buffer = Arrays.copyOf(buffer, (int) Math.min(partBytes(), size));
    } else {
      sendPart(buffer, buffered);
    }
  }

  private int partBytes() {
    return PART_BYTES * (1 + parts / PARTS_PER_SIZE);
  }

  /** Sends the next part, and leaves nothing buffered. */
  private void sendPart(byte[] bytes, int length) throws IOException {
    checkOpen();
    ended = true;
    if (parts == MAX_PARTS) {
      throw new IOException(
          key + " is larger than " + sentBytes + " bytes, the most for an object");
    }
    begin();
    String id = id();
    S3Request part = new S3Request("PUT", key).data(bytes, length);
    part.parameter("partNumber", Integer.toString(++parts)).parameter("uploadId", id);
    if (!part.mayRace(transport.kind)) {
      part.inquiry = inquiry(id, parts);
    }
    String etag;
    try {
      etag = transport.call(part).reply().header("etag");
    } catch (S3Exception e) {
      throw explained(e);
    } catch (IOException e) {
      throw transport.kind.isTrusted() ? e : afterAllTries(part, e);
    }
    partList.add(
        etag, part.headers.getOrDefault("x-amz-checksum-crc32c", ""), part.sends.get() > 1);
    if (sent != null) {
      sent.add(bytes, length);
    }
    sentBytes += length;
    buffered = 0;
    ended = false;
  }

  /** Lists every part, since a MinIO node crashes on a marker that no stored part follows. */
  private LateWrite.Inquiry inquiry(String id, int number) {
    S3Request listing = new S3Request("GET", key).parameter("uploadId", id);
    return new LateWrite.Inquiry(
        listing, found -> Xml.all(found.text(), "PartNumber").contains(Integer.toString(number)));
  }

  private String complete(String id) throws IOException {
    S3Request complete = new S3Request("POST", key).parameter("uploadId", id);
    complete.gate = gate;
    complete.xml("CompleteMultipartUpload", partList.xml()).workMillis =
        sentBytes / COMPLETION_BYTES_PER_MILLI;
    if (!transport.kind.isTrusted()) {
      complete.workMillis += COMPLETION_STALLS * transport.patience.stall().toMillis();
    }
    String etag;
    try {
      etag = Xml.text(transport.call(complete).text(), "ETag");
    } catch (S3Exception e) {
      if (e.is("InvalidPart")
          && transport.kind.isTrusted()
          && partList.adoptStoredEtags(transport, key, id)) {
        return complete(id);
      }
      if (complete.sends.get() == 1 || !(e.is("NoSuchUpload") || e.is("InvalidPart"))) {
        throw explained(e);
      }
      if (!transport.kind.isTrusted()) {
        throw new LostUploadException(key, e);
      }
      return storedEtag().orElseThrow(() -> new LostUploadException(key, e));
    } catch (IOException e) {
      throw afterAllTries(complete, e);
    }
    // Ceph's gateway leaves the ETag out.
    if (etag.isEmpty()) {
      return storedEtag()
          .orElseThrow(
              () -> new LostUploadException(key, new IOException("another object has its key")));
    }
    return etag;
  }

  /**
   * MinIO may answer 503 for good about an upload that it has half completed, or that began while
   * one node was down if another is now. The last try may have gone to that node.
   */
  private IOException afterAllTries(S3Request request, IOException failure) {
    boolean isFull = failure.getCause() instanceof S3Exception last && last.status() == NO_ROOM;
    return request.wasPutOff && !isFull && !Thread.currentThread().isInterrupted()
        ? new LostUploadException(key, failure)
        : failure;
  }

  private IOException explained(S3Exception refusal) {
    if (refusal.is("InvalidPart")) {
      return new LostUploadException(key, refusal);
    }
    return refusal.is("NoSuchUpload")
        ? new IOException(
            "the upload of " + key + " was ended by another, or by a clean-up (NoSuchUpload)",
            refusal)
        : refusal;
  }

  /** The ETag of the stored object, if this upload made it. */
  private Optional<String> storedEtag() throws IOException {
    try {
      return Optional.of(transport.call(new S3Request("HEAD", key)).reply())
          .filter(reply -> reply.header(S3Put.MARK_HEADER).equals(mark))
          .map(reply -> reply.header("etag"));
    } catch (S3Exception refused) {
      return Optional.empty();
    }
  }
}
