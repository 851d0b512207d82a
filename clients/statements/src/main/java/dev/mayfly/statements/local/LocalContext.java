package dev.mayfly.statements.local;

import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.Finding;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;

/** What a task sees when it runs from start to end in this process. */
final class LocalContext implements TaskContext {
  private static final long MEMORY_BYTES = 64 << 20;

  private final Catalog storage;
  private final MemoryFiles files;
  private final TaskGraph.Task task;
  private final int origin;
  private final List<List<Segment>> inputs;
  private final List<Segment> segments = new ArrayList<>();

  LocalContext(
      Catalog storage,
      MemoryFiles files,
      TaskGraph.Task task,
      int origin,
      List<List<Segment>> inputs) {
    this.storage = storage;
    this.files = files;
    this.task = task;
    this.origin = origin;
    this.inputs = inputs;
  }

  List<Segment> segments() {
    return segments;
  }

  @Override
  public int origin() {
    return origin;
  }

  @Override
  public byte[] payload() {
    return task.payload();
  }

  @Override
  public long start() {
    return task.start();
  }

  @Override
  public long end() {
    return task.end();
  }

  @Override
  public long position() {
    return task.start();
  }

  @Override
  public Optional<DataInputStream> savedState() {
    return Optional.empty();
  }

  @Override
  public List<StoredObject> keptState() {
    return List.of();
  }

  @Override
  public List<Segment> input(int index) {
    return inputs.get(index);
  }

  @Override
  public InputStream read(InputFile file, long offset, long length) throws IOException {
    return storage.read(file, offset, length);
  }

  @Override
  public InputStream read(StoredObject object, long offset, long length) {
    return files.read(object.key(), offset, length);
  }

  @Override
  public ObjectWriter createSegment(String extension) {
    return files.create(extension, object -> segments.add(new Segment(object, origin)));
  }

  @Override
  public void annotate(StoredObject segment, byte[] note) {
    files.notes.put(segment.key(), note);
  }

  @Override
  public ByteBuffer note(Segment segment) {
    return ByteBuffer.wrap(files.notes.getOrDefault(segment.object().key(), new byte[0]));
  }

  @Override
  public ObjectWriter createState() {
    return files.create("state", _ -> {});
  }

  @Override
  public <T> T shared(String name, Callable<T> loader) throws Exception {
    return loader.call();
  }

  @Override
  public void report(Finding finding) {
    // Findings are about users' files, and none are read here.
  }

  @Override
  public long memoryBudget() {
    return MEMORY_BYTES;
  }
}
