package dev.mayfly.client.retry;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * A way to upload files. An ETag depends on a file's bytes and on this, so the bytes give the ETag
 * that a file had before another tool copied it. The letters are stored in the log.
 */
enum UploadStyle {
  /** Always in parts, as {@code put} does. */
  PUT('p', ObjectStore.Upload.PART_BYTES >> 20),
  /** In one request to the bundled store, with a CRC32C. */
  CHECKED('c', 0),
  WHOLE('w', 0),
  // In parts unless the file is smaller than one, with the defaults of common tools.
  PARTS_OF_8('a', 8),
  PARTS_OF_16('b', 16),
  PARTS_OF_5('d', 5),
  PARTS_OF_10('i', 10),
  PARTS_OF_15('e', 15),
  PARTS_OF_32('f', 32),
  PARTS_OF_64('g', 64),
  PARTS_OF_128('h', 128),
  UNKNOWN('x', 0);

  private static final HexFormat HEX = HexFormat.of();

  final char letter;
  private final long partBytes;

  UploadStyle(char letter, long partMib) {
    this.letter = letter;
    partBytes = partMib << 20;
  }

  /** The ETag that the bundled store gives a file, and the one that other stores do. */
  record Etags(String bundled, String elsewhere) {
    Etags(String anywhere) {
      this(anywhere, anywhere);
    }
  }

  static UploadStyle named(char letter) {
    return Arrays.stream(values())
        .filter(style -> style.letter == letter)
        .findFirst()
        .orElse(UNKNOWN);
  }

  static String etagOf(InputFile file) {
    return file.etag().replace("\"", "");
  }

  /** Whether a file's ETag has the form that this style gives. */
  boolean fits(InputFile file) {
    if (this == UNKNOWN) {
      return Arrays.stream(values()).noneMatch(style -> style != UNKNOWN && style.fits(file));
    }
    String etag = etagOf(file);
    if (etag.startsWith(HEX.toHexDigits(file.size()) + "-1", 16)) {
      return this == CHECKED;
    }
    long parts = parts(file.size());
    return this != CHECKED
        && etag.length() >= 32
        && etag.chars().limit(32).allMatch(HexFormat::isHexDigit)
        && etag.substring(32).equals(parts == 0 ? "" : "-" + parts);
  }

  /** A count of parts does not show where a file of this size was cut, unless it is one. */
  boolean isCertainAt(long size) {
    return this != UNKNOWN && parts(size) <= 1;
  }

  /** Zero for a file that is sent in one request. */
  private long parts(long size) {
    return this == PUT || (partBytes > 0 && size >= partBytes)
        ? Math.max(1, Math.ceilDiv(size, partBytes))
        : 0;
  }

  /** Reads a file to its end, and returns the ETags that this style gives it. */
  Etags etagsOf(InputStream in, long size) throws IOException {
    long parts = parts(size);
    if (parts == 0) {
      Digests whole = Digests.of(in, size);
      return new Etags(
          this == CHECKED ? HEX.formatHex(whole.crcs) + "-1" : HEX.formatHex(whole.md5));
    }
    MessageDigest ofCrcs = md5();
    MessageDigest ofMd5s = md5();
    for (long part = 0; part < parts; part++) {
      Digests digests = Digests.of(in, Math.min(partBytes, size - part * partBytes));
      ofCrcs.update(this == PUT ? digests.crcs : digests.md5);
      ofMd5s.update(digests.md5);
    }
    return new Etags(
        HEX.formatHex(ofCrcs.digest()) + "-" + parts, HEX.formatHex(ofMd5s.digest()) + "-" + parts);
  }

  private static MessageDigest md5() {
    try {
      return MessageDigest.getInstance("MD5");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has MD5", e);
    }
  }

  /** What a store makes of one request's bytes. */
  private static final class Digests {
    final byte[] md5;

    /** The bundled store's stand-in for the MD5: both CRCs, and the size. */
    final byte[] crcs;

    private Digests(byte[] md5, byte[] crcs) {
      this.md5 = md5;
      this.crcs = crcs;
    }

    static Digests of(InputStream in, long size) throws IOException {
      MessageDigest md5 = md5();
      CRC32C crc32c = new CRC32C();
      CRC32 crc32 = new CRC32();
      byte[] buffer = new byte[64 << 10];
      for (long left = size; left > 0; left -= buffer.length) {
        int count = in.readNBytes(buffer, 0, (int) Math.min(left, buffer.length));
        md5.update(buffer, 0, count);
        crc32c.update(buffer, 0, count);
        crc32.update(buffer, 0, count);
      }
      ByteBuffer crcs = ByteBuffer.allocate(16);
      crcs.putInt((int) crc32c.getValue()).putInt((int) crc32.getValue()).putLong(size);
      return new Digests(md5.digest(), crcs.array());
    }
  }
}
