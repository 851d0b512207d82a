package dev.mayfly.formats.compressed;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;

/** Zstandard. Frames are independent, so a mark is the start of one and needs no state. */
final class Unzstd extends Decompressor {
  private static final int BUFFER_BYTES = 128 << 10;

  private static final int LONGEST_HEADER = 18;
  private static final int LARGEST_WINDOW_LOG = 31;

  /** The window lies outside the heap, which leaves a fifth of a worker's memory for all else. */
  private static final long MOST_KEPT = 128 << 20;

  private final InputStream source;
  private final ZstdDecompressCtx context = new ZstdDecompressCtx().setLongMax(LARGEST_WINDOW_LOG);

  // Only the library's calls for native buffers say where a frame ends.
  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer in = arena.allocate(BUFFER_BYTES).asByteBuffer().limit(0);
  private final ByteBuffer out = arena.allocate(BUFFER_BYTES).asByteBuffer().limit(0);
  private final byte[] fetched = new byte[BUFFER_BYTES / 2];
  private long fetchedEnd;
  private long frameStart;
  private long frameEnd;
  private long window;
  private boolean betweenFrames = true;

  private Unzstd(InputStream source, Mark from) {
    super(from);
    this.source = source;
    fetchedEnd = from.stored();
  }

  /** Keeps this class, and so the library, from loading until a file needs it. */
  static Decompressor open(InputStream source, Mark from) {
    return new Unzstd(source, from);
  }

  @Override
  int decompress(byte[] into, int at, int length) throws IOException {
    while (!out.hasRemaining()) {
      if (betweenFrames && wantsMark()) {
        leaveMark(fetchedEnd - in.remaining(), Mark.START.state());
      }
      boolean more = in.hasRemaining() || fetch();
      if (!more && betweenFrames) {
        return -1;
      }
      if (betweenFrames) {
        startFrame();
      }
      // The window takes memory only as text fills it.
      if (Math.min(window, Math.max(frameEnd, produced()) - frameStart) > MOST_KEPT) {
        throw new LongWindowException(window);
      }
      try {
        betweenFrames = context.decompressDirectByteBufferStream(out.clear(), in);
      } catch (ZstdException e) {
        boolean noRoom = window > MOST_KEPT && e.getErrorCode() == Zstd.errMemoryAllocation();
        throw noRoom ? new LongWindowException(window) : new IOException(e.getMessage(), e);
      } finally {
        out.flip();
      }
      if (!more && !betweenFrames && !out.hasRemaining()) {
        throw new EOFException("the last frame is incomplete");
      }
    }
    int count = Math.min(length, out.remaining());
    out.get(into, at, count);
    return count;
  }

  private void startFrame() throws IOException {
    boolean more = true;
    while (more && in.remaining() < LONGEST_HEADER) {
      more = fetch();
    }
    // A frame that was compressed from a pipe does not say how long it is.
    long text = Zstd.getDirectByteBufferFrameContentSize(in, in.position(), in.remaining());
    frameStart = produced();
    frameEnd = frameStart + Math.clamp(text, 0, Long.MAX_VALUE - frameStart);
    window = frameEnd - frameStart;
    // The library does not tell the window. A frame that is not a single segment has it in byte 5.
    if (in.remaining() > 5 && (in.get(in.position() + 4) & 0x20) == 0) {
      int descriptor = in.get(in.position() + 5) & 0xff;
      window = (8L + (descriptor & 7)) << (7 + (descriptor >> 3));
    }
  }

  @Override
  public long noMarkBefore() {
    return frameEnd;
  }

  private boolean fetch() throws IOException {
    int count = source.read(fetched);
    if (count > 0) {
      in.compact().put(fetched, 0, count).flip();
      fetchedEnd += count;
    }
    return count > 0;
  }

  @Override
  public void close() throws IOException {
    if (arena.scope().isAlive()) {
      context.close();
      arena.close();
    }
    source.close();
  }
}
