package dev.mayfly.formats.compressed;

import dev.mayfly.formats.file.FileKind.Compression;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The text of every joined member or frame of a file. It fails on a damaged or cut-off one. Its
 * reader lags behind it, so it leaves marks as it goes, to resume from. One thread uses it.
 */
public abstract class Decompressor extends InputStream {
  /** A gzip mark copies 32 KiB, and a resume decompresses this much again at most. */
  private static final int MARK_EVERY = 1 << 20;

  private final Deque<Mark> ahead = new ArrayDeque<>();
  private Mark passed;
  private long produced;

  Decompressor(Mark from) {
    passed = from;
    produced = from.text();
  }

  /** Starts on a stream that is at {@link Mark#stored}. */
  public static Decompressor open(Compression compression, InputStream stored, Mark from) {
    return switch (compression) {
      case GZIP -> new GzipLayers(stored, from);
      case ZSTD -> Unzstd.open(stored, from);
      case NONE -> throw new IllegalArgumentException("there is nothing to decompress");
    };
  }

  /** Returns the last mark at or before an offset in the text. Offsets must not go back. */
  public Mark markBefore(long offset) {
    while (!ahead.isEmpty() && ahead.getFirst().text() <= offset) {
      passed = ahead.removeFirst();
    }
    return passed;
  }

  /**
   * An offset in the text before which there will be no further mark. It is zero if none is known,
   * and {@link Long#MAX_VALUE} if there will be no more at all.
   */
  public long noMarkBefore() {
    return 0;
  }

  /** How much text {@link #decompress} has returned, from the file's start. */
  final long produced() {
    return produced;
  }

  /** As {@link #read(byte[], int, int)}, for at least one byte. */
  abstract int decompress(byte[] into, int at, int length) throws IOException;

  /** Whether the last mark is far behind what {@link #decompress} has returned so far. */
  final boolean wantsMark() {
    return produced - (ahead.isEmpty() ? passed : ahead.getLast()).text() >= MARK_EVERY;
  }

  /** Marks the place after all that {@link #decompress} has returned. */
  final void leaveMark(long stored, byte[] state) {
    ahead.addLast(new Mark(produced, stored, state));
  }

  @Override
  public final int read(byte[] into, int at, int length) throws IOException {
    int count = length == 0 ? 0 : decompress(into, at, length);
    produced += Math.max(0, count);
    return count;
  }

  @Override
  public final int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }
}
