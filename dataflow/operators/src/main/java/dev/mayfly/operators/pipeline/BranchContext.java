package dev.mayfly.operators.pipeline;

import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.Finding;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.InputOpener;
import dev.mayfly.api.task.ObjectWriter;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.Speeds;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.LongConsumer;

/** Shows a task of one of several {@link Branches} a stage that has only its own. */
final class BranchContext implements TaskContext {
  /** What a worker keeps for one branch. Each was planned to have all of the memory. */
  private static final class Kept {
    private final Map<String, Object> values = new HashMap<>();
    private int branch;

    synchronized Object get(int wanted, String name, Callable<?> loader) throws Exception {
      turnTo(wanted);
      if (!values.containsKey(name)) {
        values.put(name, loader.call());
      }
      return values.get(name);
    }

    synchronized void turnTo(int wanted) {
      if (wanted != branch) {
        values.clear();
        branch = wanted;
      }
    }
  }

  private final TaskContext stage;
  private final int[] inputs;
  private final int branch;
  private final byte[] payload;

  BranchContext(TaskContext stage, int[] inputs) {
    this.stage = stage;
    this.inputs = inputs;
    this.branch = branchOf(stage);
    this.payload = Arrays.copyOfRange(stage.payload(), Integer.BYTES, stage.payload().length);
  }

  static int branchOf(TaskContext task) {
    return ByteBuffer.wrap(task.payload()).getInt();
  }

  /** Lets go of what the worker kept for another branch. */
  BranchContext entered() throws Exception {
    kept().turnTo(branch);
    return this;
  }

  private Kept kept() throws Exception {
    return stage.shared("branch", Kept::new);
  }

  @Override
  public byte[] payload() {
    return payload;
  }

  @Override
  public List<Segment> input(int index) {
    return stage.input(inputs[index]);
  }

  @Override
  @SuppressWarnings("unchecked") // A name is always loaded as the same type.
  public <T> T shared(String name, Callable<T> loader) throws Exception {
    return (T) kept().get(branch, name, loader);
  }

  @Override
  public void openAhead(String name, InputOpener opener) {
    stage.openAhead(
        name + " of " + branch,
        next -> branchOf(next) == branch ? opener.open(new BranchContext(next, inputs)) : () -> {});
  }

  @Override
  public <T extends AutoCloseable> Optional<T> openedAhead(String name, Class<T> type) {
    return stage.openedAhead(name + " of " + branch, type);
  }

  @Override
  public int origin() {
    return stage.origin();
  }

  @Override
  public long start() {
    return stage.start();
  }

  @Override
  public long end() {
    return stage.end();
  }

  @Override
  public long position() {
    return stage.position();
  }

  @Override
  public Optional<DataInputStream> savedState() {
    return stage.savedState();
  }

  @Override
  public List<StoredObject> keptState() {
    return stage.keptState();
  }

  @Override
  public InputStream read(InputFile file, long offset, long length) throws IOException {
    return stage.read(file, offset, length);
  }

  @Override
  public int blockBytes(InputFile file) {
    return stage.blockBytes(file);
  }

  @Override
  public FileLister lister() {
    return stage.lister();
  }

  @Override
  public InputStream read(StoredObject object, long offset, long length) throws IOException {
    return stage.read(object, offset, length);
  }

  @Override
  public ObjectWriter createSegment(String extension) throws IOException {
    return stage.createSegment(extension);
  }

  @Override
  public ObjectWriter createPassingSegment(String extension) throws IOException {
    return stage.createPassingSegment(extension);
  }

  @Override
  public boolean isInAVeryLargeJob() {
    return stage.isInAVeryLargeJob();
  }

  @Override
  public ObjectWriter createTableFile(String extension) throws IOException {
    return stage.createTableFile(extension);
  }

  @Override
  public long sizeOf(String name) throws IOException {
    return stage.sizeOf(name);
  }

  @Override
  public void annotate(StoredObject segment, byte[] note) {
    stage.annotate(segment, note);
  }

  @Override
  public void allowBundling(StoredObject segment) {
    stage.allowBundling(segment);
  }

  @Override
  public ByteBuffer note(Segment segment) {
    return stage.note(segment);
  }

  @Override
  public ObjectWriter createState() throws IOException {
    return stage.createState();
  }

  @Override
  public void report(Finding finding) {
    stage.report(finding);
  }

  @Override
  public void countRows(long rows) {
    stage.countRows(rows);
  }

  @Override
  public LongConsumer rowsOf(String operator) {
    return stage.rowsOf((branch + 1) + "." + operator);
  }

  @Override
  public long memoryBudget() {
    return stage.memoryBudget();
  }

  @Override
  public Duration lifetime() {
    return stage.lifetime();
  }

  @Override
  public Speeds speeds() {
    return stage.speeds();
  }

  @Override
  public long bytesInALife() {
    return stage.bytesInALife();
  }

  @Override
  public void resumeWouldTake(Duration time) {
    stage.resumeWouldTake(time);
  }
}
