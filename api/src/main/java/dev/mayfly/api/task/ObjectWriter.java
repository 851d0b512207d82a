package dev.mayfly.api.task;

import java.io.IOException;
import java.io.OutputStream;

/**
 * Writes one new object. It is uploaded in the background with bounded memory, and is durable
 * before the next checkpoint is sent.
 */
public abstract class ObjectWriter extends OutputStream {
  /** The key that the object will have. No other object ever has it. */
  public abstract String key();

  /**
   * Says, before the first byte, about how many will be written. A large object then takes fewer
   * requests.
   */
  public void expect(long bytes) {}

  /**
   * Ends the object. The task may read it back at once.
   *
   * @param rows the number of rows in it, for the manifest
   */
  public abstract StoredObject finish(long rows) throws IOException;

  /** Does nothing, so that wrapping streams can be closed before {@link #finish}. */
  @Override
  public final void close() {}
}
