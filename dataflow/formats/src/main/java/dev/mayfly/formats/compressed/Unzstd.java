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

  private final InputStream source;
  private final ZstdDecompressCtx context = new ZstdDecompressCtx();

  // Only the library's calls for native buffers say where a frame ends.
  private final Arena arena = Arena.ofConfined();
  private final ByteBuffer in = arena.allocate(BUFFER_BYTES).asByteBuffer().limit(0);
  private final ByteBuffer out = arena.allocate(BUFFER_BYTES).asByteBuffer().limit(0);
  private final byte[] fetched = new byte[BUFFER_BYTES / 2];
  private long fetchedEnd;
  private long frameEnd;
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
        // A frame that was compressed from a pipe does not say how long it is.
        long text = Zstd.getDirectByteBufferFrameContentSize(in, in.position(), in.remaining());
        frameEnd = produced() + Math.clamp(text, 0, Long.MAX_VALUE - produced());
      }
      try {
        betweenFrames = context.decompressDirectByteBufferStream(out.clear(), in);
      } catch (ZstdException e) {
        throw new IOException(e.getMessage(), e);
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

  @Override
  public long noMarkBefore() {
    return frameEnd;
  }

  private boolean fetch() throws IOException {
    int count = source.read(fetched);
    if (count > 0) {
      in.clear().put(fetched, 0, count).flip();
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
