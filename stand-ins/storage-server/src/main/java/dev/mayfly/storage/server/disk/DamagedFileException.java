package dev.mayfly.storage.server.disk;

import java.io.IOException;
import java.nio.file.Path;

/** The disk can be read, and an object's file is not as it was written. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedFileException(Path path) {
    super(path + " is damaged; restore it, or remove it to give up that object");
  }

  DamagedFileException(String key, long offset) {
    super("the block of %s at offset %d fails its checksum on the disk".formatted(key, offset));
  }
}
