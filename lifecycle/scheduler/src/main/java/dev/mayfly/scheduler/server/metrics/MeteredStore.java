package dev.mayfly.scheduler.server.metrics;

import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Counts and times the calls to a store. */
public final class MeteredStore implements ObjectStore {
  private interface Call<T> {
    T run() throws IOException;
  }

  private interface Action {
    void run() throws IOException;
  }

  private final ObjectStore store;
  private final Metrics metrics;

  public MeteredStore(ObjectStore store, Metrics metrics) {
    this.store = store;
    this.metrics = metrics;
  }

  @Override
  public String put(String key, byte[] bytes) throws IOException {
    return call("put", () -> store.put(key, bytes));
  }

  @Override
  public ObjectStore bucket(String name) {
    ObjectStore other = store.bucket(name);
    return other.equals(store) ? this : new MeteredStore(other, metrics);
  }

  @Override
  public boolean putCleanly(String key, byte[] bytes) throws IOException {
    return call("put", () -> store.putCleanly(key, bytes));
  }

  @Override
  public Upload upload(String key) throws IOException {
    return call("upload", () -> store.upload(key));
  }

  @Override
  public InputStream read(String key, long offset, long length, @Nullable String etag)
      throws IOException {
    return call("get", () -> store.read(key, offset, length, etag));
  }

  @Override
  public byte[] get(String key) throws IOException {
    return call("get", () -> store.get(key));
  }

  @Override
  public Optional<ObjectInfo> head(String key) throws IOException {
    return call("head", () -> store.head(key));
  }

  @Override
  public boolean has(String key) throws IOException {
    return call("head", () -> store.has(key));
  }

  @Override
  public boolean has(String key, Gate gate) throws IOException {
    return call("head", () -> store.has(key, gate));
  }

  @Override
  public OptionalLong checksumOnDisk(String key, long size) throws IOException {
    return call("head", () -> store.checksumOnDisk(key, size));
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    return call("list", () -> store.list(prefix));
  }

  @Override
  public List<ObjectInfo> listSome(String prefix) throws IOException {
    return call("list", () -> store.listSome(prefix));
  }

  @Override
  public void browse(String prefix, Consumer<String> keys) throws IOException {
    act("list", () -> store.browse(prefix, keys));
  }

  @Override
  public void delete(List<String> keys) throws IOException {
    act("delete", () -> store.delete(keys));
  }

  @Override
  public void discard(List<String> keys) throws IOException {
    act("delete", () -> store.discard(keys));
  }

  @Override
  public boolean deleteCleanly(List<String> keys) throws IOException {
    return call("delete", () -> store.deleteCleanly(keys));
  }

  @Override
  public boolean deleteCleanly(List<String> keys, Gate gate) throws IOException {
    return call("delete", () -> store.deleteCleanly(keys, gate));
  }

  @Override
  public void abortUploads(String prefix, Predicate<String> chosen) throws IOException {
    act("abort_uploads", () -> store.abortUploads(prefix, chosen));
  }

  @Override
  public ObjectStore scratch(int number) {
    return new MeteredStore(store.scratch(number), metrics);
  }

  private void act(String operation, Action action) throws IOException {
    call(
        operation,
        () -> {
          action.run();
          return true;
        });
  }

  private <T> T call(String operation, Call<T> call) throws IOException {
    long started = System.nanoTime();
    boolean failed = true;
    try {
      T result = call.run();
      failed = false;
      return result;
    } finally {
      metrics.storageCalled(operation, failed, System.nanoTime() - started);
    }
  }
}
