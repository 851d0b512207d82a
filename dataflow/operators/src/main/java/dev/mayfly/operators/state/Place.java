package dev.mayfly.operators.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Where stored bytes belong. A ranged read skips its object's checksum, so each piece mixes its
 * place into its own. Valid bytes from anywhere else then fail it.
 */
public record Place(String key, long offset) {
  /** What to XOR into a checksum. */
  public int salt() {
    CRC32C checksum = new CRC32C();
    checksum.update(key.getBytes(UTF_8));
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(offset).array());
    return (int) checksum.getValue();
  }
}
