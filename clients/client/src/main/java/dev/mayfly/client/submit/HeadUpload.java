package dev.mayfly.client.submit;

import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.storage.LastingPut;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;

/**
 * An object that defines an entry of the catalog, which the client stores under its reservation.
 */
public final class HeadUpload {
  private final byte[] bytes;
  private final Head head;

  /**
   * Takes over the bytes.
   *
   * @param extension the end of its key, of letters, digits and dots, such as {@code metadata.json}
   */
  public HeadUpload(byte[] bytes, String extension) {
    this.bytes = bytes;
    head =
        new Head(
            Layout.uploadName(Parts.sha256(bytes)) + "." + extension,
            bytes.length,
            (int) Hashes.crc32c(bytes));
  }

  /** What a write calls it. */
  public Head head() {
    return head;
  }

  void store(ObjectStore store, String job) throws IOException {
    var _ = LastingPut.put(store, Layout.jobFolder(job) + head.key(), bytes);
  }

  public byte[] bytes() {
    return bytes.clone();
  }

  /** The same bytes under another name, since no two entries may share an object. */
  public HeadUpload numbered(int number) {
    return new HeadUpload(bytes, number + head.key().substring(head.key().indexOf('.')));
  }
}
