package dev.mayfly.formats;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.io.InputStream;

/** Where a scan gets its bytes. It is called from several threads at once. */
@FunctionalInterface
public interface FileSource {
  /** Streams {@code [offset, offset + length)} of a pinned file. */
  InputStream read(InputFile file, long offset, long length) throws IOException;

  /** As {@link TaskContext#blockBytes}. */
  default int blockBytes(InputFile file) {
    return file.blockBytes();
  }

  /** A task's input. */
  static FileSource of(TaskContext task) {
    return new FileSource() {
      @Override
      public InputStream read(InputFile file, long offset, long length) throws IOException {
        return task.read(file, offset, length);
      }

      @Override
      public int blockBytes(InputFile file) {
        return task.blockBytes(file);
      }
    };
  }
}
