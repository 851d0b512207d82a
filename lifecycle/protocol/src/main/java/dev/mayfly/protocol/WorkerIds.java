package dev.mayfly.protocol;

import java.util.HexFormat;

/**
 * A worker's id is the hash of a secret that only it knows. Any leader can therefore check a redial
 * without having seen the first dial, and a ticket alone cannot claim another worker's lease.
 */
public final class WorkerIds {
  /** The length of a worker's secret. */
  public static final int SECRET_BYTES = 32;

  private WorkerIds() {}

  /** Returns the id, 24 hexadecimal digits, of the worker with this secret. */
  public static String of(byte[] secret) {
    return HexFormat.of().formatHex(Hashes.sha256().digest(secret), 0, 12);
  }
}
