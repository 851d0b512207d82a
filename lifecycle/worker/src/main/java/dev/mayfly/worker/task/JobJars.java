package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * A class loader for each recent JAR, by content, so that a job that runs again finds its code
 * compiled. Only the task thread uses it.
 */
final class JobJars {
  private static final int MOST_JARS = 8;

  /** Half of a Lambda sandbox's {@code /tmp}. One JAR alone may be larger. */
  private static final long MOST_BYTES = 256L << 20;

  private final SequencedMap<ByteString, JobLoader> loaders = new LinkedHashMap<>(16, 0.75f, true);
  private final ClassLoader engine;
  private final Path scratch;
  private long bytes;

  JobJars(ClassLoader engine, Path scratch) {
    this.engine = engine;
    this.scratch = scratch;
  }

  ClassLoader loader(Blob jar, Reads reads) throws IOException {
    long size = jar.hasStored() ? jar.getStored().getLength() : jar.getInline().size();
    if (size == 0) {
      return engine;
    }
    ByteString identity = jar.hasStored() ? BlobCache.identity(jar.getStored()) : jar.getInline();
    JobLoader loader = loaders.get(identity);
    if (loader == null) {
      while (!loaders.isEmpty() && (loaders.size() >= MOST_JARS || bytes + size > MOST_BYTES)) {
        evict();
      }
      loader = new JobLoader(download(jar, reads), size, engine);
      loaders.put(identity, loader);
      bytes += size;
    }
    return loader;
  }

  private Path download(Blob jar, Reads reads) throws IOException {
    Path file = Files.createTempFile(scratch, "mayfly-job-", ".jar");
    try (InputStream in = reads.open(jar);
        OutputStream out = Files.newOutputStream(file)) {
      in.transferTo(out);
    } catch (IOException | RuntimeException e) {
      Files.delete(file);
      throw e;
    }
    return file;
  }

  private void evict() {
    JobLoader oldest = loaders.pollFirstEntry().getValue();
    bytes -= oldest.size;
    try {
      oldest.close();
      Files.delete(oldest.file);
    } catch (IOException e) {
      // Scratch space goes with the sandbox, and the next task is not to blame.
    }
  }

  void close() {
    while (!loaders.isEmpty()) {
      evict();
    }
  }

  /**
   * Sees the JDK, Mayfly's own classes and the JAR. The worker's libraries are hidden, so the job
   * may bring other versions of them.
   */
  private static final class JobLoader extends URLClassLoader {
    static {
      registerAsParallelCapable();
    }

    private final Path file;
    private final long size;
    private final ClassLoader engine;

    JobLoader(Path file, long size, ClassLoader engine) throws IOException {
      super("job", new URL[] {file.toUri().toURL()}, getPlatformClassLoader());
      this.file = file;
      this.size = size;
      this.engine = engine;
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      if (name.startsWith("dev.mayfly.")) {
        try {
          return engine.loadClass(name);
        } catch (ClassNotFoundException e) {
          // Jobs such as the examples live under this name too.
        }
      }
      return super.findClass(name);
    }
  }
}
