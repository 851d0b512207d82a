package dev.mayfly.storage.s3;

import dev.mayfly.storage.DamagedObjectException;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.signing.SigV4;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads ranges of pinned files. If a file has {@link BlockChecksums}, no byte of a block is
 * delivered before it is checked, and a block that fails is read again. Other bytes are guarded on
 * their way by TLS, by {@link Frames}, or else by a {@link TwinRead}. Thread-safe, though each
 * stream belongs to one thread.
 */
final class CheckedReads {
  /** Of bytes that keep failing their check. */
  static final int MOST_READS = 8;

  /** A range is widened to whole blocks of up to this size. Its ends may lie within larger ones. */
  private static final int MOST_WIDENING = 1 << 20;

  private static final int MOST_WHOLE_BYTES = Integer.MAX_VALUE - 8;
  private static final int REMEMBERED_FILES = 256;

  private static final Pattern MD5 = Pattern.compile("[0-9a-f]{32}");

  private final S3Transport transport;

  /**
   * What is known of one version of a file.
   *
   * @param checksums null if it has none
   * @param isGuess whether only its size is known, so that these have their places and no values
   */
  private record Known(@Nullable BlockChecksums checksums, boolean isGuess) {}

  /** By key and ETag, so that a range is widened before it is asked for. Guarded by itself. */
  private final SequencedMap<String, Known> recent = new LinkedHashMap<>();

  /** The files of a table mostly come from one tool. */
  private volatile boolean lastHadChecksums = true;

  CheckedReads(S3Transport transport) {
    this.transport = transport;
  }

  /** See {@link S3Store#expectReads}. */
  int expect(ObjectInfo object) {
    boolean likely = lastHadChecksums && object.size() <= BlockChecksums.LARGEST_OBJECT;
    Known known;
    synchronized (recent) {
      known = recall(object.key(), object.etag());
      if (known == null) {
        known = new Known(likely ? new BlockChecksums(object.size()) : null, true);
      }
      remember(object.key(), object.etag(), known);
    }
    BlockChecksums blocks = known.checksums();
    return blocks != null && widens(blocks) ? blocks.blockBytes : 1;
  }

  InputStream open(String key, long offset, long length, String etag) throws IOException {
    long end = offset + length;
    Known known = recall(key, etag);
    BlockChecksums expected = known == null ? null : known.checksums();
    long from = offset;
    long to = end;
    if (known != null && expected != null && end <= expected.size) {
      if (!known.isGuess()) {
        return new Stream(key, etag, expected, offset, end, null);
      } else if (widens(expected)) {
        from = expected.blockStart(offset);
        to = expected.blockEnd(end - 1);
      }
    }
    ResumingRead first = new ResumingRead(transport, key, from, to - from, etag);
    BlockChecksums checksums = first.checksums().orElse(null);
    lastHadChecksums = checksums != null;
    remember(key, etag, new Known(checksums, false));
    if (checksums != null) {
      return new Stream(key, etag, checksums, offset, end, first);
    }
    first.narrowTo(offset, length);
    return first.isGuarded() ? first : new TwinRead(transport, key, offset, first, length);
  }

  private static boolean widens(BlockChecksums blocks) {
    return blocks.blockBytes <= MOST_WIDENING;
  }

  private @Nullable Known recall(String key, String etag) {
    synchronized (recent) {
      return recent.get(key + "\0" + etag);
    }
  }

  private void remember(String key, String etag, Known known) {
    synchronized (recent) {
      recent.putLast(key + "\0" + etag, known);
      if (recent.size() > REMEMBERED_FILES) {
        recent.pollFirstEntry();
      }
    }
  }

  /**
   * Reads an object that has no checksums of ours. Its ETag is its MD5 unless it has parts or is
   * encrypted, so bytes that differ from that count once two replies in a row have had them.
   */
  byte[] whole(String key) throws IOException {
    byte[] earlier = null;
    for (int reads = 0; reads < MOST_READS; reads++) {
      try (var in = new ResumingRead(transport, key, 0, ResumingRead.WHOLE, null)) {
        if (in.remaining() > MOST_WHOLE_BYTES) {
          throw new IOException(
              key + " has " + in.remaining() + " bytes, too many to hold at once");
        }
        byte[] bytes = new byte[(int) in.remaining()];
        in.readNBytes(bytes, 0, bytes.length);
        if (in.isGuarded() || !contradicts(in.etag(), bytes) || Arrays.equals(bytes, earlier)) {
          return bytes;
        }
        earlier = bytes;
      }
    }
    throw new IOException("replies about " + key + " keep being damaged on the way");
  }

  private static boolean contradicts(String etag, byte[] bytes) {
    return MD5.matcher(etag).find()
        && !etag.contains(HexFormat.of().formatHex(SigV4.digest("MD5").digest(bytes)));
  }

  private final class Stream extends InputStream {
    private final String key;
    private final String etag;
    private final long end;
    private final long fetchedEnd;
    private BlockChecksums checksums;
    private ResumingRead source;

    /** Of the next byte to deliver. */
    private long position;

    /** Of the source's next byte. Those from {@link #position} up to here are in the block. */
    private long fetched;

    /** Set while the source is within a block that the range covers only in part. */
    private @Nullable InputStream part;

    private byte[] block = new byte[0];
    private long blockStart;

    Stream(
        String key,
        String etag,
        BlockChecksums checksums,
        long offset,
        long end,
        @Nullable ResumingRead asked)
        throws IOException {
      this.key = key;
      this.etag = etag;
      this.checksums = checksums;
      this.end = end;
      position = offset;
      boolean widens = widens(checksums);
      fetched = widens ? checksums.blockStart(offset) : offset;
      fetchedEnd = widens ? checksums.blockEnd(end - 1) : end;
      if (asked != null && asked.covers(fetched, fetchedEnd)) {
        source = asked;
      } else {
        if (asked != null) {
          asked.close();
        }
        source = new ResumingRead(transport, key, fetched, fetchedEnd - fetched, etag);
      }
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      Objects.checkFromIndexSize(offset, length, bytes.length);
      if (length == 0 || position == end) {
        return length == 0 ? 0 : -1;
      }
      if (position >= fetched) {
        long next = checksums.blockEnd(fetched);
        if (fetched != checksums.blockStart(fetched) || next > fetchedEnd) {
          return readPart(bytes, offset, length, Math.min(next, fetchedEnd));
        }
        fetchBlock((int) (next - fetched));
      }
      int count = (int) Math.min(length, Math.min(fetched, end) - position);
      System.arraycopy(block, (int) (position - blockStart), bytes, offset, count);
      position += count;
      return count;
    }

    private int readPart(byte[] bytes, int offset, int length, long partEnd) throws IOException {
      if (part == null) {
        part =
            source.isGuarded()
                ? source
                : new TwinRead(transport, key, fetched, source, partEnd - fetched);
      }
      int count = part.read(bytes, offset, (int) Math.min(length, partEnd - fetched));
      fetched += count;
      position = fetched;
      if (fetched == partEnd) {
        source = part instanceof TwinRead twins ? twins.rest() : source;
        part = null;
      }
      return count;
    }

    private void fetchBlock(int length) throws IOException {
      block = block.length < length ? new byte[length] : block;
      for (int reads = 1; ; reads++) {
        int count = source.readNBytes(block, 0, length);
        if (checksums.match(fetched, block, count)) {
          blockStart = fetched;
          fetched += length;
          return;
        }
        source.close();
        if (reads == MOST_READS) {
          throw new DamagedObjectException(
              key, "the " + length + " bytes at offset " + fetched + " fail their checksum");
        }
        source = new ResumingRead(transport, key, fetched, fetchedEnd - fetched, etag);
        // It may have been the checksums that were damaged on the way.
        checksums = source.checksums().orElse(checksums);
      }
    }

    @Override
    public void close() throws IOException {
      source.close();
      if (part != null) {
        part.close();
      }
    }
  }
}
