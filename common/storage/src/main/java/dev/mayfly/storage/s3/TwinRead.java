package dev.mayfly.storage.s3;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Objects;

/**
 * A range that nothing else guards on its way. It is fetched twice at once, and a byte is delivered
 * only when both replies have it. Used by one thread.
 */
final class TwinRead extends InputStream {
  private static final int PIECE_BYTES = 64 << 10;

  private final S3Transport transport;
  private final String key;
  private final String etag;
  private final long end;
  private final long firstEnd;
  private final byte[] piece;
  private final byte[] twinPiece;
  private ResumingRead first;
  private ResumingRead twin;

  /** Of the first byte that has not been compared. */
  private long compared;

  private int pieceLength;
  private int delivered;

  /** Takes over a read that is at the offset, for so many of its bytes. */
  TwinRead(S3Transport transport, String key, long offset, ResumingRead first, long length)
      throws IOException {
    this.transport = transport;
    this.key = key;
    this.first = first;
    etag = first.etag();
    compared = offset;
    end = offset + length;
    firstEnd = offset + first.remaining();
    piece = new byte[(int) Math.min(PIECE_BYTES, length)];
    twinPiece = new byte[piece.length];
    try {
      twin = openUpTo(end);
    } catch (IOException e) {
      first.close();
      throw e;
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
    if (length == 0) {
      return 0;
    }
    if (delivered == pieceLength) {
      if (compared == end) {
        return -1;
      }
      comparePiece((int) Math.min(piece.length, end - compared));
    }
    int count = Math.min(length, pieceLength - delivered);
    System.arraycopy(piece, delivered, bytes, offset, count);
    delivered += count;
    return count;
  }

  /** Once this has ended, what remains of the read that it took over. */
  ResumingRead rest() {
    return first;
  }

  private void comparePiece(int length) throws IOException {
    for (int reads = 1; ; reads++) {
      first.readNBytes(piece, 0, length);
      twin.readNBytes(twinPiece, 0, length);
      if (Arrays.equals(piece, 0, length, twinPiece, 0, length)) {
        compared += length;
        pieceLength = length;
        delivered = 0;
        return;
      }
      close();
      if (reads == CheckedReads.MOST_READS) {
        throw new IOException(
            "replies about " + key + " keep being damaged on the way, after offset " + compared);
      }
      first = openUpTo(firstEnd);
      twin = openUpTo(end);
    }
  }

  private ResumingRead openUpTo(long limit) throws IOException {
    return new ResumingRead(transport, key, compared, limit - compared, etag);
  }

  @Override
  public void close() {
    first.close();
    twin.close();
  }
}
