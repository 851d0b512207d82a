package dev.mayfly.storage;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A store that passes every call on, for subclasses that change a few. */
public abstract class ForwardingStore implements ObjectStore {
  protected final ObjectStore behind;

  protected ForwardingStore(ObjectStore behind) {
    this.behind = behind;
  }

  @Override
  public String put(String key, byte[] bytes) throws IOException {
    return behind.put(key, bytes);
  }

  @Override
  public boolean putCleanly(String key, byte[] bytes) throws IOException {
    return behind.putCleanly(key, bytes);
  }

  @Override
  public DiskSeen diskSeen() {
    return behind.diskSeen();
  }

  @Override
  public boolean latePutsDestroy() {
    return behind.latePutsDestroy();
  }

  @Override
  public Upload upload(String key) throws IOException {
    return behind.upload(key);
  }

  @Override
  public InputStream read(String key, long offset, long length, @Nullable String etag)
      throws IOException {
    return behind.read(key, offset, length, etag);
  }

  @Override
  public int expectReads(ObjectInfo object) {
    return behind.expectReads(object);
  }

  @Override
  public InputStream readUnchecked(String key, long offset, long length, @Nullable String etag)
      throws IOException {
    return behind.readUnchecked(key, offset, length, etag);
  }

  @Override
  public byte[] get(String key) throws IOException {
    return behind.get(key);
  }

  @Override
  public Optional<ObjectInfo> head(String key) throws IOException {
    return behind.head(key);
  }

  @Override
  public boolean has(String key) throws IOException {
    return behind.has(key);
  }

  @Override
  public boolean has(String key, Gate gate) throws IOException {
    return behind.has(key, gate);
  }

  @Override
  public OptionalLong checksumOnDisk(String key, long size) throws IOException {
    return behind.checksumOnDisk(key, size);
  }

  @Override
  public List<ObjectInfo> list(String prefix) throws IOException {
    return behind.list(prefix);
  }

  @Override
  public List<ObjectInfo> listSome(String prefix) throws IOException {
    return behind.listSome(prefix);
  }

  @Override
  public Optional<RangeLister> ranges() {
    return behind.ranges();
  }

  @Override
  public void browse(String prefix, Consumer<String> keys) throws IOException {
    behind.browse(prefix, keys);
  }

  @Override
  public void verifyListing(String prefix, List<ObjectInfo> listed) throws IOException {
    behind.verifyListing(prefix, listed);
  }

  @Override
  public boolean hidesFolders() {
    return behind.hidesFolders();
  }

  @Override
  public void delete(List<String> keys) throws IOException {
    behind.delete(keys);
  }

  @Override
  public boolean deleteCleanly(List<String> keys) throws IOException {
    return behind.deleteCleanly(keys);
  }

  @Override
  public boolean deleteCleanly(List<String> keys, Gate gate) throws IOException {
    return behind.deleteCleanly(keys, gate);
  }

  @Override
  public boolean deleteAgain(List<String> keys, Gate gate) throws IOException {
    return behind.deleteAgain(keys, gate);
  }

  @Override
  public void discard(List<String> keys) throws IOException {
    behind.discard(keys);
  }

  @Override
  public void abortUploads(String prefix) throws IOException {
    behind.abortUploads(prefix);
  }

  @Override
  public void abortUploads(String prefix, Predicate<String> chosen) throws IOException {
    behind.abortUploads(prefix, chosen);
  }

  @Override
  public List<Unfinished> unfinishedUploads(String prefix) throws IOException {
    return behind.unfinishedUploads(prefix);
  }

  @Override
  public void abort(Unfinished upload) throws IOException {
    behind.abort(upload);
  }

  @Override
  public ObjectStore bucket(String name) {
    ObjectStore other = behind.bucket(name);
    return other.equals(behind) ? this : other;
  }

  @Override
  public ObjectStore scratch(int number) {
    ObjectStore other = behind.scratch(number);
    return other.equals(behind) ? this : other;
  }

  @Override
  public void expectWritesAt(long bytesPerSecond) {
    behind.expectWritesAt(bytesPerSecond);
  }

  @Override
  public long sentBytes() {
    return behind.sentBytes();
  }

  @Override
  public boolean isRetrying(String key) {
    return behind.isRetrying(key);
  }

  @Override
  public SentReads sentReads() {
    return behind.sentReads();
  }
}
