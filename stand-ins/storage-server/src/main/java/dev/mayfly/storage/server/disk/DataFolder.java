package dev.mayfly.storage.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The folder that holds every bucket, locked against a second server. Thread-safe. */
public final class DataFolder implements Closeable {
  private static final String FORMAT = "mayfly-storage 1";
  private static final Pattern BUCKET_NAME = Pattern.compile("[a-z0-9][a-z0-9.-]{1,61}[a-z0-9]");

  private final FileChannel formatFile;
  private final Path bucketsFolder;
  private final Map<String, Bucket> buckets = new ConcurrentSkipListMap<>();

  public DataFolder(Path folder) throws IOException {
    formatFile = FileChannel.open(Folders.create(folder).resolve("FORMAT"), CREATE, READ, WRITE);
    try {
      lock(folder);
      checkFormat(folder);
      bucketsFolder = Folders.create(folder.resolve("buckets"));
      for (Path bucket : Folders.recover(bucketsFolder)) {
        buckets.put(bucket.getFileName().toString(), new Bucket(bucket));
      }
    } catch (IOException e) {
      formatFile.close();
      throw e;
    }
  }

  public static boolean isBucketName(String name) {
    return BUCKET_NAME.matcher(name).matches();
  }

  public List<String> bucketNames() {
    return List.copyOf(buckets.keySet());
  }

  public @Nullable Bucket bucket(String name) {
    return buckets.get(name);
  }

  /** Frees the parts of uploads that nobody will finish. */
  public void endAbandonedUploads() throws IOException {
    for (Bucket bucket : buckets.values()) {
      bucket.uploads().endAbandoned();
    }
  }

  /** Durably creates a bucket, unless it exists. */
  public synchronized void createBucket(String name) throws IOException {
    if (!isBucketName(name)) {
      throw new IllegalArgumentException(
          "'"
              + name
              + "' is not a bucket name: use 3 to 63 lower-case letters, digits, dots or hyphens");
    }
    if (!buckets.containsKey(name)) {
      buckets.put(name, new Bucket(bucketsFolder.resolve(name)));
    }
  }

  @Override
  public void close() throws IOException {
    formatFile.close();
  }

  private void lock(Path folder) throws IOException {
    String taken = folder + " is in use by another storage server";
    try {
      if (formatFile.tryLock() == null) {
        throw new IOException(taken);
      }
    } catch (OverlappingFileLockException e) {
      throw new IOException(taken, e);
    }
  }

  private void checkFormat(Path folder) throws IOException {
    String found = new String(Channels.newInputStream(formatFile).readNBytes(64), UTF_8).strip();
    if (found.isEmpty()) {
      formatFile.write(ByteBuffer.wrap((FORMAT + "\n").getBytes(UTF_8)), 0);
      formatFile.force(true);
      Folders.sync(folder);
    } else if (!found.equals(FORMAT)) {
      throw new IOException(
          folder + " has the format '" + found + "', and this server reads '" + FORMAT + "'");
    }
  }
}
