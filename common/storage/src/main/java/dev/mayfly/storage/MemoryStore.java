package dev.mayfly.storage;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A bucket on the heap, for running jobs in one process. Nothing in it is durable. */
public final class MemoryStore implements ObjectStore {
  private final NavigableMap<String, Stored> objects = new ConcurrentSkipListMap<>(Keys::compare);

  private record Stored(ObjectInfo info, byte[] bytes) {}

  @Override
  public String put(String key, byte[] bytes) throws IOException {
    String etag = '"' + hash(bytes) + '"';
    objects.put(
        Keys.check(key), new Stored(new ObjectInfo(key, bytes.length, etag), bytes.clone()));
    return etag;
  }

  @Override
  public Upload upload(String key) throws IOException {
    Keys.check(key);
    return new Upload() {
      private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
      private boolean ended;

      @Override
      public void write(int b) throws IOException {
        open().write(b);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        open().write(bytes, offset, length);
      }

      @Override
      public String commit() throws IOException {
        String etag = put(key, open().toByteArray());
        ended = true;
        return etag;
      }

      @Override
      public void close() {
        ended = true;
      }

      private ByteArrayOutputStream open() throws IOException {
        if (ended) {
          throw new IOException("the upload of " + key + " has ended");
        }
        return buffer;
      }
    };
  }

  @Override
  public InputStream read(String key, long offset, long length, @Nullable String etag)
      throws IOException {
    Stored stored = find(key);
    if ((etag != null && !etag.equals(stored.info().etag()))
        || length > stored.bytes().length - offset) {
      throw new ObjectChangedException(key);
    }
    return new ByteArrayInputStream(stored.bytes(), (int) offset, (int) length);
  }

  @Override
  public byte[] get(String key) throws IOException {
    return find(key).bytes().clone();
  }

  @Override
  public Optional<ObjectInfo> head(String key) {
    return Optional.ofNullable(objects.get(key)).map(Stored::info);
  }

  @Override
  public List<ObjectInfo> list(String prefix) {
    return objects.tailMap(prefix).values().stream()
        .map(Stored::info)
        .takeWhile(info -> info.key().startsWith(prefix))
        .toList();
  }

  @Override
  public void delete(List<String> keys) {
    keys.forEach(objects::remove);
  }

  @Override
  public void abortUploads(String prefix, Predicate<String> chosen) {
    // An unfinished upload lives only in its own buffer, so the store holds no parts.
  }

  private Stored find(String key) throws NoSuchObjectException {
    Stored stored = objects.get(key);
    if (stored == null) {
      throw new NoSuchObjectException(key);
    }
    return stored;
  }

  private static String hash(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes), 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
