package dev.mayfly.formats.compressed;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A gzip file, whose contents may be gzip again, as when a delivery stream compresses a log
 * service's records. No text starts with gzip's first bytes, so that is never in doubt.
 */
final class GzipLayers extends Decompressor {
  private static final byte[] MAGIC = {0x1f, (byte) 0x8b, 8};

  /** Starts the state of a mark in two layers. That of one layer starts with a number below 8. */
  private static final byte TWO_LAYERS = 8;

  private final InputStream stored;
  private final Mark from;
  private Gunzip outer;
  private @Nullable Gunzip inner;
  private @Nullable InputStream text;
  private Mark joined;

  GzipLayers(InputStream stored, Mark from) {
    super(from);
    this.stored = stored;
    this.from = from;
    this.outer = new Gunzip(stored, from);
    this.joined = from;
  }

  @Override
  int decompress(byte[] into, int at, int length) throws IOException {
    if (text == null) {
      text = from.state().length == 0 ? start() : from.state()[0] == TWO_LAYERS ? resume() : outer;
    }
    return text.read(into, at, length);
  }

  private InputStream start() throws IOException {
    var contents = new PushbackInputStream(outer, MAGIC.length);
    byte[] first = contents.readNBytes(MAGIC.length);
    contents.unread(first);
    if (!Arrays.equals(first, MAGIC)) {
      return contents;
    }
    inner = new Gunzip(contents, Mark.START);
    return inner;
  }

  private InputStream resume() throws IOException {
    var state = new DataInputStream(new ByteArrayInputStream(from.state()));
    state.skipNBytes(1);
    Mark outerMark = Mark.read(state);
    Mark innerMark = Mark.read(state);
    outer = new Gunzip(stored, outerMark);
    outer.skipNBytes(innerMark.stored() - outerMark.text());
    inner = new Gunzip(outer, innerMark);
    return inner;
  }

  @Override
  public Mark markBefore(long offset) {
    if (inner == null) {
      return outer.markBefore(offset);
    }
    Mark innerMark = inner.markBefore(offset);
    if (innerMark.text() != joined.text()) {
      joined = join(outer.markBefore(innerMark.stored()), innerMark);
    }
    return joined;
  }

  private static Mark join(Mark outer, Mark inner) {
    var state = new ByteArrayOutputStream();
    try (var out = new DataOutputStream(state)) {
      out.write(TWO_LAYERS);
      outer.write(out);
      inner.write(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Mark(inner.text(), outer.stored(), state.toByteArray());
  }

  @Override
  public void close() throws IOException {
    stored.close();
  }
}
