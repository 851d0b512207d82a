package dev.mayfly.operators.function;

import static dev.mayfly.api.data.Type.BIGINT;
import static dev.mayfly.api.data.Type.DOUBLE;
import static dev.mayfly.api.data.Type.INTEGER;
import static dev.mayfly.api.data.Type.REAL;
import static dev.mayfly.api.data.Type.VARBINARY;
import static dev.mayfly.api.data.Type.VARCHAR;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.value.Utf8;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32;
import net.jpountz.xxhash.XXHashFactory;
import org.apache.commons.codec.binary.Base32;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.codec.digest.HmacUtils;
import org.apache.commons.codec.digest.MurmurHash3;
import org.jspecify.annotations.Nullable;

/** Functions of bytes: their encodings, their hashes and their parts. */
public final class BinaryFunctions {
  private static final List<Type> BYTES = List.of(VARBINARY);

  private BinaryFunctions() {}

  /** The function of that name, which starts with {@code binary} and a space, or null. */
  public static @Nullable Definition find(String fullName) {
    String name = fullName.substring("binary ".length());
    return switch (name) {
      case "to_hex" ->
          changing(
              VARCHAR, bytes -> HexFormat.of().withUpperCase().formatHex(bytes).getBytes(US_ASCII));
      case "from_hex" ->
          decoding("hexadecimal", bytes -> HexFormat.of().parseHex(new String(bytes, US_ASCII)));
      case "to_base64" -> changing(VARCHAR, Base64.getEncoder()::encode);
      case "from_base64" -> decoding("Base64", Base64.getDecoder()::decode);
      case "to_base64url" -> changing(VARCHAR, Base64.getUrlEncoder()::encode);
      case "from_base64url" -> decoding("Base64", Base64.getUrlDecoder()::decode);
      case "to_base32" -> changing(VARCHAR, new Base32()::encode);
      case "from_base32" -> decoding("Base32", BinaryFunctions::fromBase32);
      case "substr" ->
          Definition.of(VARBINARY, List.of(VARBINARY, BIGINT, BIGINT), BinaryFunctions::part)
              .lastIsOptional();
      case "from_utf8" ->
          Definition.of(VARCHAR, List.of(VARBINARY, VARCHAR), BinaryFunctions::fromUtf8).failing();
      case "md5", "sha1", "sha256", "sha512" ->
          changing(VARBINARY, DigestUtils.getDigest(name.replace("sha", "sha-"))::digest);
      case "hmac_md5", "hmac_sha1", "hmac_sha256", "hmac_sha512" -> keyed(name.replace("_", ""));
      case "crc32" -> Definition.of(BIGINT, BYTES, BinaryFunctions::checksum);
      case "xxhash64" -> changing(VARBINARY, BinaryFunctions::xxHash);
      case "murmur3" -> changing(VARBINARY, BinaryFunctions::murmur);
      case "to_big_endian_32" -> toBytes(INTEGER, Integer.BYTES);
      case "to_big_endian_64" -> toBytes(BIGINT, Long.BYTES);
      case "to_ieee754_32" -> toBytes(REAL, Float.BYTES);
      case "to_ieee754_64" -> toBytes(DOUBLE, Double.BYTES);
      case "from_big_endian_32" -> fromBytes(INTEGER, Integer.BYTES, ByteBuffer::getInt);
      case "from_big_endian_64" -> fromBytes(BIGINT, Long.BYTES, ByteBuffer::getLong);
      case "from_ieee754_32" ->
          fromBytes(REAL, Float.BYTES, bytes -> Double.doubleToLongBits(bytes.getFloat()));
      case "from_ieee754_64" ->
          fromBytes(DOUBLE, Double.BYTES, bytes -> Double.doubleToLongBits(bytes.getDouble()));
      case "length" ->
          Definition.of(
              BIGINT, BYTES, (in, row, out) -> out.appendLong(CodePoints.size(in[0], row)));
      // With a character for each byte, the functions of text serve for bytes too.
      case "as characters" ->
          changing(VARCHAR, bytes -> new String(bytes, ISO_8859_1).getBytes(UTF_8));
      case "of characters" ->
          Definition.of(
              VARBINARY,
              List.of(VARCHAR),
              (in, row, out) -> out.appendBytes(in[0].getString(row).getBytes(ISO_8859_1)));
      default -> null;
    };
  }

  private static Definition changing(Type result, UnaryOperator<byte[]> change) {
    return Definition.of(
        result, BYTES, (in, row, out) -> out.appendBytes(change.apply(in[0].getBytes(row))));
  }

  private static Definition decoding(String encoding, UnaryOperator<byte[]> decoder) {
    return changing(
            VARBINARY,
            bytes -> {
              try {
                return decoder.apply(bytes);
              } catch (IllegalArgumentException e) {
                throw new ArithmeticException(
                    ColumnNames.quote(new String(bytes, UTF_8)) + " is not " + encoding);
              }
            })
        .failing();
  }

  private static Definition keyed(String algorithm) {
    return Definition.of(
            VARBINARY,
            List.of(VARBINARY, VARBINARY),
            (in, row, out) -> {
              if (CodePoints.size(in[1], row) == 0) {
                throw new ArithmeticException("The key of an HMAC must not be empty");
              }
              out.appendBytes(
                  new HmacUtils(algorithm, in[1].getBytes(row)).hmac(in[0].getBytes(row)));
            })
        .failing();
  }

  /** The library skips what it cannot read, so the bytes must give the text again. */
  private static byte[] fromBase32(byte[] text) {
    byte[] bytes = new Base32().decode(text);
    if (!new Base32()
        .encodeToString(bytes)
        .replace("=", "")
        .equals(new String(text, US_ASCII).replaceFirst("=+$", ""))) {
      throw new IllegalArgumentException();
    }
    return bytes;
  }

  /** A negative start counts from the end, and one outside the value gives no bytes. */
  private static void part(Vector[] in, int row, Vector out) {
    int size = CodePoints.size(in[0], row);
    long start = in[1].getLong(row) > 0 ? in[1].getLong(row) - 1 : size + in[1].getLong(row);
    int from = start < 0 ? size : (int) Math.min(start, size);
    out.appendUtf8(
        in[0].bytes(),
        CodePoints.start(in[0], row) + from,
        Math.clamp(in.length > 2 ? in[2].getLong(row) : size, 0, size - from));
  }

  private static void checksum(Vector[] in, int row, Vector out) {
    CRC32 sum = new CRC32();
    sum.update(in[0].bytes(), CodePoints.start(in[0], row), CodePoints.size(in[0], row));
    out.appendLong(sum.getValue());
  }

  private static byte[] murmur(byte[] bytes) {
    byte[] hash = new byte[2 * Long.BYTES];
    ByteBuffer.wrap(hash)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .put(MurmurHash3.hash128x64(bytes));
    return hash;
  }

  private static byte[] xxHash(byte[] bytes) {
    return bigEndian(
        XXHashFactory.safeInstance().hash64().hash(bytes, 0, bytes.length, 0), Long.BYTES);
  }

  private static byte[] bigEndian(long value, int width) {
    byte[] bytes = new byte[Long.BYTES];
    ByteBuffer.wrap(bytes).putLong(value);
    return Arrays.copyOfRange(bytes, Long.BYTES - width, Long.BYTES);
  }

  private static Definition toBytes(Type type, int width) {
    return Definition.of(
        VARBINARY,
        List.of(type),
        (in, row, out) ->
            out.appendBytes(
                bigEndian(
                    type.equals(REAL)
                        ? Float.floatToIntBits((float) in[0].getDouble(row))
                        : in[0].getLong(row),
                    width)));
  }

  private static Definition fromBytes(Type type, int width, ToLongFunction<ByteBuffer> read) {
    return Definition.of(
            type,
            BYTES,
            (in, row, out) -> {
              if (CodePoints.size(in[0], row) != width) {
                throw new ArithmeticException(
                    "Expected " + width + " bytes but got " + CodePoints.size(in[0], row));
              }
              out.appendLong(
                  read.applyAsLong(
                      ByteBuffer.wrap(in[0].bytes(), CodePoints.start(in[0], row), width)));
            })
        .failing();
  }

  /** As in Trino, a bad lead byte and the continuation bytes that it claims are replaced as one. */
  private static void fromUtf8(Vector[] in, int row, Vector out) {
    String replacement = in[1].getString(row);
    if (replacement.codePointCount(0, replacement.length()) > 1) {
      throw new ArithmeticException("The replacement must be empty or one character");
    }
    byte[] bytes = in[0].bytes();
    int end = CodePoints.end(in[0], row);
    if (Utf8.isValid(bytes, CodePoints.start(in[0], row), end)) {
      out.appendFrom(in[0], row);
      return;
    }
    StringBuilder text = new StringBuilder();
    for (int from = CodePoints.start(in[0], row), to; from < end; from = to) {
      int claimed = Integer.numberOfLeadingZeros(~bytes[from] << 24);
      to = from + 1;
      while (claimed <= 6 && to < Math.min(end, from + claimed) && (bytes[to] & 0xc0) == 0x80) {
        to++;
      }
      text.append(
          Utf8.isValid(bytes, from, to) ? new String(bytes, from, to - from, UTF_8) : replacement);
    }
    out.appendString(text.toString());
  }
}
