package dev.mayfly.formats.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.InputFile;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Collection;
import java.util.HexFormat;

/**
 * Identifies a set of files of one bucket by their keys, sizes and ETags. It is the sum of a hash
 * of each, so it depends neither on their order nor on how they are cut into runs.
 */
public record FileDigest(long high, long low) {
  static final FileDigest EMPTY = new FileDigest(0, 0);

  private static final int HALF_DIGITS = 16;

  /** Of files, runs of files, or both. */
  public static FileDigest of(Collection<InputFile> files) {
    return files.stream().map(FileDigest::of).reduce(EMPTY, FileDigest::plus);
  }

  public static FileDigest of(InputFile file) {
    if (file.run() != null) {
      return new FileDigest(
          HexFormat.fromHexDigitsToLong(file.etag(), 0, HALF_DIGITS),
          HexFormat.fromHexDigitsToLong(file.etag(), HALF_DIGITS, 2 * HALF_DIGITS));
    }
    String key = file.key();
    int inBucket = key.startsWith("s3://") ? key.indexOf('/', "s3://".length()) + 1 : 0;
    String text = key.substring(inBucket) + "\0" + file.size() + "\0" + file.etag();
    try {
      ByteBuffer hash =
          ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)));
      return new FileDigest(hash.getLong(), hash.getLong());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  public FileDigest plus(FileDigest other) {
    return new FileDigest(high + other.high, low + other.low);
  }

  int fingerprint() {
    return (int) low;
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(high) + HexFormat.of().toHexDigits(low);
  }
}
