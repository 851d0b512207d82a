package dev.mayfly.benchmarks.pool;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPInputStream;

/**
 * Makes a block of wide rows into one gzip member of JSON Lines. Its first row is stored as it is,
 * and zlib at its usual level refers every later tag back to that one.
 */
final class WideGzip {
  private static final byte[] HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0, (byte) 0xff};
  private static final int STORED_HEADER_BYTES = 5;

  /** A digit differs from the character 0 in this many bits. */
  private static final int DIGIT_BITS = 4;

  private WideGzip() {}

  static Stencil member(int block) throws IOException {
    String lines = WideRows.values(block).map(WideGzip::json).collect(Collectors.joining());
    byte[] text = lines.getBytes(US_ASCII);
    int first = lines.indexOf('\n') + 1;
    ByteArrayOutputStream member = new ByteArrayOutputStream();
    member.write(HEADER);
    member.write(
        littleEndian(STORED_HEADER_BYTES)
            .put((byte) 0)
            .putShort((short) first)
            .putShort((short) ~first)
            .array());
    int stored = member.size();
    member.write(text, 0, first);
    try (Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
        OutputStream rest = new DeflaterOutputStream(member, deflater, 1 << 16)) {
      deflater.setDictionary(text, 0, first);
      rest.write(text, first, text.length - first);
    }
    member.write(littleEndian(2 * Integer.BYTES).putInt(0).putInt(text.length).array());
    int[] blanks = IntStream.range(0, text.length).filter(at -> Tag.blank(text[at]) >= 0).toArray();
    int[] inMember =
        IntStream.of(blanks).takeWhile(at -> at < first).map(at -> stored + at).toArray();
    return checked(new Stencil(member.toByteArray(), inMember, checksums(text, blanks)));
  }

  private static String json(List<Object> values) {
    StringBuilder line = new StringBuilder(4096);
    for (int i = 0; i < values.size(); i++) {
      WideRows.Column column = WideRows.COLUMNS.get(i);
      String quote = column.isText() ? "\"" : "";
      line.append(i == 0 ? "{\"" : ",\"").append(column.name()).append("\":");
      line.append(quote).append(values.get(i)).append(quote);
    }
    return line.append("}\n").toString();
  }

  /** A CRC is linear, so each bit of each digit changes it by a constant. Overwrites the text. */
  private static ToIntFunction<byte[]> checksums(byte[] text, int[] blanks) {
    int[] stands = IntStream.of(blanks).map(at -> Tag.blank(text[at])).toArray();
    byte[] zeros = ("0".repeat(Tag.DIGITS) + Tag.END).getBytes(US_ASCII);
    ToIntFunction<byte[]> exact =
        tag -> {
          for (int i = 0; i < blanks.length; i++) {
            text[blanks[i]] = tag[stands[i]];
          }
          CRC32 crc = new CRC32();
          crc.update(text);
          return (int) crc.getValue();
        };
    int ofZeros = exact.applyAsInt(zeros);
    int[] changes = new int[Tag.DIGITS * DIGIT_BITS];
    for (int bit = 0; bit < changes.length; bit++) {
      byte[] tag = zeros.clone();
      tag[bit / DIGIT_BITS] ^= (byte) (1 << (bit % DIGIT_BITS));
      changes[bit] = exact.applyAsInt(tag) ^ ofZeros;
    }
    return tag ->
        IntStream.range(0, changes.length)
            .filter(bit -> ((tag[bit / DIGIT_BITS] >> (bit % DIGIT_BITS)) & 1) == 1)
            .map(bit -> changes[bit])
            .reduce(ofZeros, (sum, change) -> sum ^ change);
  }

  /** Fails by the checksum if the compressor has spelled out a blank instead of referring to it. */
  private static Stencil checked(Stencil stencil) throws IOException {
    ByteArrayOutputStream served = new ByteArrayOutputStream();
    stencil.send(
        new Tag(123_456_789).text(),
        0,
        stencil.bytes.length,
        ByteBuffer.allocate(Table.SCRATCH_BYTES),
        Channels.newChannel(served));
    try (var in = new GZIPInputStream(new ByteArrayInputStream(served.toByteArray()), 1 << 16)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
    return stencil;
  }

  private static ByteBuffer littleEndian(int bytes) {
    return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
