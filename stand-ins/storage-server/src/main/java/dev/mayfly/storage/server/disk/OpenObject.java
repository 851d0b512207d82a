package dev.mayfly.storage.server.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** One version of an object, which stays readable whatever then happens to its key. */
public record OpenObject(Description description, FileChannel file) implements Closeable {
  static @Nullable OpenObject at(Path path) throws IOException {
    FileChannel file;
    try {
      file = FileChannel.open(path);
    } catch (NoSuchFileException gone) {
      return null;
    }
    try {
      return new OpenObject(Description.read(file, path), file);
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
