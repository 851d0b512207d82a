package dev.mayfly.statements.local;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.protocol.Hashes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The objects of a job that runs in this process. Its one table is the job's result. */
final class MemoryFiles implements Catalog {
  private static final int MOST_BYTES = 64 << 20;

  /** The notes of segments, by key. */
  final Map<String, byte[]> notes = new ConcurrentHashMap<>();

  private final Map<String, byte[]> objects = new ConcurrentHashMap<>();
  private final AtomicLong used = new AtomicLong();
  private final AtomicLong created = new AtomicLong();
  private List<InputFile> result = List.of();

  ObjectWriter create(String extension, Consumer<StoredObject> finished) {
    String key = "%09d.%s".formatted(created.incrementAndGet(), extension);
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    return new ObjectWriter() {
      @Override
      public String key() {
        return key;
      }

      @Override
      public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) {
        if (used.addAndGet(length) > MOST_BYTES) {
          throw new BadInputException(
              "A query of the catalog may write 64 MiB, and this needs more");
        }
        content.write(bytes, offset, length);
      }

      @Override
      public StoredObject finish(long rows) {
        byte[] bytes = content.toByteArray();
        objects.put(key, bytes);
        StoredObject object = new StoredObject(key, bytes.length, (int) Hashes.crc32c(bytes), rows);
        finished.accept(object);
        return object;
      }
    };
  }

  void publish(List<Segment> segments) {
    result =
        segments.stream()
            .map(Segment::object)
            .map(object -> new InputFile(object.key(), object.size(), ""))
            .toList();
  }

  InputStream read(String key, long offset, long length) {
    return new ByteArrayInputStream(
        Objects.requireNonNull(objects.get(key)), (int) offset, (int) length);
  }

  @Override
  public InputStream read(InputFile file, long offset, long length) {
    return read(file.key(), offset, length);
  }

  @Override
  public List<InputFile> resolve(String location) {
    return result;
  }

  @Override
  public int slots() {
    return 1;
  }
}
