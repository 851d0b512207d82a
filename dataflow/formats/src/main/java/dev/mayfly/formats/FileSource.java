package dev.mayfly.formats;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** Where a scan gets its bytes. It is called from several threads at once. */
@FunctionalInterface
public interface FileSource {
  /** The folder of a file that is a segment of the reader's own job. No other is so named. */
  String OWN_SEGMENTS = "/";

  /** Streams {@code [offset, offset + length)} of a pinned file. */
  InputStream read(InputFile file, long offset, long length) throws IOException;

  /** As {@link TaskContext#blockBytes}. */
  default int blockBytes(InputFile file) {
    return file.blockBytes();
  }

  /** A segment of the job, which is computed again if a task's scan finds it lost or damaged. */
  static InputFile ofSegment(StoredObject segment, List<Integer> checksums) {
    return new InputFile(segment.key(), segment.size(), "", checksums, OWN_SEGMENTS);
  }

  /** A task's input. */
  static FileSource of(TaskContext task) {
    return new FileSource() {
      @Override
      public InputStream read(InputFile file, long offset, long length) throws IOException {
        return file.isPublished() && file.folder().equals(OWN_SEGMENTS)
            ? SegmentStream.open(task, file, offset, length)
            : task.read(file, offset, length);
      }

      @Override
      public int blockBytes(InputFile file) {
        return task.blockBytes(file);
      }
    };
  }
}
