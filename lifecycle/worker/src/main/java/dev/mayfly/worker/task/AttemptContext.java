package dev.mayfly.worker.task;

import com.google.protobuf.ByteString;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.Finding;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.InputOpener;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.proto.Grant;
import dev.mayfly.proto.SpeedProfile;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** An attempt as its task sees it. With no {@code writes}, the task has only been hinted at. */
record AttemptContext(
    Grant grant,
    byte[] payload,
    Optional<DataInputStream> savedState,
    WarmStage stage,
    Reads reads,
    @Nullable Writes writes,
    UnsentFindings findings,
    InputRelay relay,
    long memoryBudget,
    Duration lifetime)
    implements TaskContext {

  @Override
  public int origin() {
    return grant.getOrigin();
  }

  @Override
  public long start() {
    return grant.getStart();
  }

  @Override
  public long end() {
    return grant.getEnd();
  }

  @Override
  public long position() {
    return grant.hasHead() ? grant.getHead().getPosition() : grant.getStart();
  }

  @Override
  public List<StoredObject> keptState() {
    return grant.getHead().getKeptList().stream().map(ObjectRefs::toObject).toList();
  }

  @Override
  public List<Segment> input(int index) {
    return stage.input(index);
  }

  @Override
  public InputStream read(InputFile file, long offset, long length) throws IOException {
    return reads.open(file, offset, length);
  }

  @Override
  public int blockBytes(InputFile file) {
    return reads.blockBytes(file);
  }

  @Override
  public FileLister lister() {
    return reads::list;
  }

  @Override
  public InputStream read(StoredObject object, long offset, long length) throws IOException {
    if (writes != null) {
      writes.awaitDurable(object);
    }
    return reads.open(object, offset, length);
  }

  @Override
  public ObjectWriter createSegment(String extension) throws IOException {
    return granted().createSegment(extension, /* passing= */ false);
  }

  @Override
  public ObjectWriter createPassingSegment(String extension) throws IOException {
    return granted().createSegment(extension, /* passing= */ true);
  }

  @Override
  public ObjectWriter createTableFile(String extension) throws IOException {
    ObjectWriter file =
        grant.getTableFolder().isEmpty()
            ? createSegment(extension)
            : granted().createIn(grant.getTableFolder(), extension);
    granted().allowStoringNoteOf(file.key());
    return file;
  }

  @Override
  public boolean isInAVeryLargeJob() {
    return granted().keepsNotesInStorage();
  }

  @Override
  public long sizeOf(String name) throws IOException {
    return reads.sizeOf(name);
  }

  @Override
  public void annotate(StoredObject segment, byte[] note) {
    if (note.length > NOTE_BYTES) {
      throw new BadInputException(
          "a segment's note has %d bytes, and may have %d".formatted(note.length, NOTE_BYTES));
    }
    granted().annotate(segment.key(), ByteString.copyFrom(note));
  }

  @Override
  public void allowBundling(StoredObject segment) {
    granted().allowBundling(segment.key());
  }

  @Override
  public ByteBuffer note(Segment segment) {
    return stage.note(segment).asReadOnlyByteBuffer().slice();
  }

  @Override
  public ObjectWriter createState() throws IOException {
    return granted().createSpill();
  }

  private Writes granted() {
    if (writes == null) {
      throw new IllegalStateException("an input that is opened ahead may only read");
    }
    return writes;
  }

  @Override
  public void openAhead(String name, InputOpener opener) {
    relay.offer(name, opener);
  }

  @Override
  public <T extends AutoCloseable> Optional<T> openedAhead(String name, Class<T> type) {
    return relay.take(name, type);
  }

  @Override
  public Speeds speeds() {
    SpeedProfile told = grant.getSpeeds();
    return grant.hasSpeeds()
        ? new Speeds(
            told.getLinkBytesPerSecond(),
            told.getStoreBytesPerSecond(),
            told.getReadsPerSecond(),
            told.getWritesPerSecond(),
            Duration.ofMillis(told.getLatencyMs()),
            told.getShare(),
            told.getScratchBuckets())
        : Speeds.CLOUD;
  }

  @Override
  public void resumeWouldTake(Duration time) {
    reads.activity.replayTakes(time);
  }

  @Override
  public void countRows(long rows) {
    reads.activity.ledger.tookRows(rows);
  }

  @Override
  public LongConsumer rowsOf(String operator) {
    return reads.activity.ledger.rowsOf(operator);
  }

  @Override
  public void report(Finding finding) {
    findings.add(finding);
  }

  @Override
  public <T> T shared(String name, Callable<T> loader) throws Exception {
    return stage.shared(name, loader);
  }
}
