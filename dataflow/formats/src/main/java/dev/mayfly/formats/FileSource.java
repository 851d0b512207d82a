package dev.mayfly.formats;

import dev.mayfly.api.task.InputFile;
import java.io.IOException;
import java.io.InputStream;

/** Where a scan gets its bytes. It is called from several threads at once. */
@FunctionalInterface
public interface FileSource {
  /** Streams {@code [offset, offset + length)} of a pinned file. */
  InputStream read(InputFile file, long offset, long length) throws IOException;
}
