package dev.mayfly.formats.compressed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.commons.io.ByteOrderMark.UTF_16BE;
import static org.apache.commons.io.ByteOrderMark.UTF_16LE;
import static org.apache.commons.io.ByteOrderMark.UTF_32BE;
import static org.apache.commons.io.ByteOrderMark.UTF_32LE;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CoderResult;
import java.nio.charset.CodingErrorAction;
import java.util.function.Function;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;

/**
 * Turns a file in another encoding into UTF-8. A mark's state has the encoding, the offset of a
 * character in the encoded bytes, the shifts that hold there, and a mark of their decompressor that
 * lies a little before it.
 */
public final class Transcoder extends Decompressor {
  private static final int BUFFER_BYTES = 32 << 10;

  /** The most encoded bytes that a resume passes over, which it does in one step. */
  private static final int MOST_SKIPPED = 4 << 20;

  private final InputStream source;
  private final InputStream encoded;
  private final CharsetDecoder decoder;
  private final CharsetEncoder encoder =
      UTF_8.newEncoder().onMalformedInput(CodingErrorAction.REPLACE);
  private final Shifts shifts;
  private final boolean leavesMarks;
  private final ByteBuffer in = ByteBuffer.allocate(BUFFER_BYTES).limit(0);
  private final CharBuffer chars = CharBuffer.allocate(2 * BUFFER_BYTES);
  private final ByteBuffer out = ByteBuffer.allocate(3 * chars.capacity()).limit(0);

  /** The offset in the encoded bytes of the end of {@link #in}. */
  private long fetchedEnd;

  private boolean ended;

  /** The encoded bytes come from the source, which may be a decompressor, and are at an offset. */
  private Transcoder(
      InputStream source, InputStream encoded, long offset, Charset charset, Mark from) {
    super(from);
    this.source = source;
    this.encoded = encoded;
    this.fetchedEnd = offset;
    this.decoder = charset.newDecoder();
    this.shifts = new Shifts(charset);
    this.leavesMarks = canResumeIn(charset);
  }

  /**
   * Starts or resumes. A byte order mark says more of one file than the given encoding does.
   *
   * @param decompressed opens the encoded bytes at a mark of their own
   */
  public static Transcoder open(Function<Mark, InputStream> decompressed, Charset given, Mark from)
      throws IOException {
    if (from.state().length > 0) {
      var state = new DataInputStream(new ByteArrayInputStream(from.state()));
      Charset charset = Charset.forName(state.readUTF());
      long offset = state.readLong();
      byte[] replay = state.readUTF().getBytes(ISO_8859_1);
      Mark below = Mark.read(state);
      InputStream source = decompressed.apply(below);
      source.skipNBytes(offset - below.text());
      var resumed = new Transcoder(source, source, offset, charset, from);
      var _ = resumed.decoder.decode(ByteBuffer.wrap(replay), resumed.chars, false);
      resumed.shifts.follow(replay, replay.length);
      return resumed;
    }
    InputStream source = decompressed.apply(from);
    BOMInputStream unmarked =
        BOMInputStream.builder()
            .setInputStream(source)
            .setByteOrderMarks(UTF_32LE, UTF_32BE, ByteOrderMark.UTF_8, UTF_16LE, UTF_16BE)
            .get();
    ByteOrderMark order = unmarked.getBOM();
    return order == null
        ? new Transcoder(source, unmarked, 0, given, from)
        : new Transcoder(
            source, unmarked, order.length(), Charset.forName(order.getCharsetName()), from);
  }

  /** Whether a new decoder can start at any character. */
  public static boolean canResumeIn(Charset charset) {
    return Shifts.areKnownIn(charset);
  }

  @Override
  int decompress(byte[] into, int at, int length) throws IOException {
    while (!out.hasRemaining()) {
      if (ended) {
        return -1;
      }
      convertMore();
    }
    int count = Math.min(length, out.remaining());
    out.get(into, at, count);
    return count;
  }

  private void convertMore() throws IOException {
    long start = fetchedEnd - in.remaining();
    in.compact();
    int count = encoded.read(in.array(), in.position(), in.remaining());
    ended = count < 0;
    fetchedEnd += Math.max(0, count);
    in.position(in.position() + Math.max(0, count)).flip();
    CoderResult result = decoder.decode(in, chars, ended);
    if (result.isError()) {
      result.throwException();
    }
    if (ended) {
      decoder.flush(chars);
    }
    markIfDue(start);
    shifts.follow(in.array(), in.position());
    encoder.encode(chars.flip(), out.clear(), ended);
    chars.compact();
    out.flip();
  }

  /** Takes the offset in the encoded bytes of the first of {@link #chars}. */
  private void markIfDue(long offset) throws IOException {
    Mark below =
        source instanceof Decompressor inner
            ? inner.markBefore(offset)
            : new Mark(offset, offset, Mark.START.state());
    // A new decoder would take such a character for a byte order mark.
    boolean mayStart = chars.position() > 0 && chars.get(0) != 0xfeff && chars.get(0) != 0xfffe;
    if (leavesMarks && wantsMark() && mayStart && offset - below.text() <= MOST_SKIPPED) {
      var bytes = new ByteArrayOutputStream();
      var state = new DataOutputStream(bytes);
      state.writeUTF(decoder.charset().name());
      state.writeLong(offset);
      state.writeUTF(shifts.replay());
      below.write(state);
      leaveMark(below.stored(), bytes.toByteArray());
    }
  }

  @Override
  public long noMarkBefore() {
    if (!leavesMarks) {
      return Long.MAX_VALUE;
    }
    long below = source instanceof Decompressor inner ? inner.noMarkBefore() : 0;
    return (long) ((double) below * (double) produced() / (double) fetchedEnd);
  }

  @Override
  public void close() throws IOException {
    source.close();
  }
}
