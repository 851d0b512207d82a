package dev.mayfly.scheduler.server.loop;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.mayfly.proto.Checkpoint;
import dev.mayfly.proto.CheckpointId;
import dev.mayfly.proto.CommitCheckpoint;
import dev.mayfly.proto.LeaseRef;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.scheduler.core.Effect;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Locale;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Appends a JSON line for every applied record, as docs/internals/chaos.md describes. A batch's
 * lines are written before its replies are sent. Owned by the loop.
 */
public final class AuditTrail implements AutoCloseable {
  private static final int FORMAT_VERSION = 1;
  private static final JsonMapper JSON = new JsonMapper();

  private final OutputStream file;
  private final ByteArrayOutputStream lines = new ByteArrayOutputStream();
  private long index;
  private int ordinal;

  /** Opens a trail to append to, less any line that a crash cut short. */
  public AuditTrail(Path path) throws IOException {
    FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE);
    long end = channel.size();
    ByteBuffer last = ByteBuffer.allocate(1);
    while (end > 0 && channel.read(last.clear(), end - 1) == 1 && last.get(0) != '\n') {
      end--;
    }
    file = Channels.newOutputStream(channel.truncate(end).position(end));
    note("started");
  }

  void beginEntry(long entryIndex) {
    index = entryIndex;
    ordinal = 0;
  }

  /** Marks the place where the state jumped to a snapshot, over records that have no lines. */
  void restored() {
    note("restored");
  }

  private void note(String what) {
    write(JSON.createObjectNode().put("record", what).put("formatVersion", FORMAT_VERSION));
  }

  void add(Effect.Applied applied) {
    LogRecord record = applied.record();
    ObjectNode line =
        JSON.createObjectNode()
            .put("record", record.getChangeCase().name().toLowerCase(Locale.ROOT))
            .put("index", index)
            .put("ordinal", ordinal++)
            .put("at", record.getAtMs())
            .put("outcome", applied.outcome().name());
    describe(record, applied.token(), line);
    write(line);
  }

  private static void describe(LogRecord record, long token, ObjectNode line) {
    switch (record.getChangeCase()) {
      case RESERVE ->
          line.put("job", record.getReserve().getJob())
              .put("analyst", record.getReserve().getAnalyst())
              .put("key", record.getReserve().getKey())
              .put("resumes", record.getReserve().getResumes())
              .put("output", record.getReserve().getOutput());
      case SUBMIT -> {
        ArrayNode tasks = line.put("job", record.getSubmit().getJob()).putArray("tasks");
        record.getSubmit().getSpec().getStagesList().forEach(s -> tasks.add(s.getTasksCount()));
      }
      case CANCEL ->
          line.put("job", record.getCancel().getJob())
              .put("analyst", record.getCancel().getAnalyst());
      case GRANT ->
          line.put("job", record.getGrant().getJob())
              .put("stage", record.getGrant().getStage())
              .put("task", record.getGrant().getTask())
              .put("token", token)
              .put("worker", record.getGrant().getWorker())
              .put("host", record.getGrant().getHost())
              .put("backsUp", record.getGrant().getBacksUp());
      case COMMIT -> describe(record.getCommit(), line);
      case END_LEASE ->
          describe(record.getEndLease().getLease(), line)
              .put("worker", record.getEndLease().getWorker())
              .put("ending", record.getEndLease().getEnding().name())
              .put("charge", record.getEndLease().getCharge())
              .put("detail", record.getEndLease().getFailure().getMessage());
      case SPLIT -> {
        ArrayNode cuts =
            line.put("job", record.getSplit().getJob())
                .put("stage", record.getSplit().getStage())
                .put("task", record.getSplit().getTask())
                .putArray("cuts");
        record.getSplit().getCutsList().forEach(cuts::add);
      }
      case PLAN_MERGE -> {
        ArrayNode inputs =
            line.put("job", record.getPlanMerge().getJob())
                .put("stage", record.getPlanMerge().getStage())
                .put("parts", record.getPlanMerge().getParts())
                .putArray("inputs");
        record.getPlanMerge().getInputsList().forEach(inputs::add);
      }
      case DROP_MERGE ->
          line.put("job", record.getDropMerge().getJob())
              .put("stage", record.getDropMerge().getStage())
              .put("task", record.getDropMerge().getTask())
              .put("failed", record.getDropMerge().getFailed());
      case ROLL_BACK -> {
        ArrayNode keys = line.put("job", record.getRollBack().getJob()).putArray("keys");
        record.getRollBack().getKeysList().forEach(keys::add);
      }
      case SEAL -> line.put("job", record.getSeal().getJob());
      case PUBLISH -> line.put("job", record.getPublish().getJob());
      case FAIL ->
          line.put("job", record.getFail().getJob()).put("detail", record.getFail().getReason());
      case RELEASE -> line.put("job", record.getRelease().getJob());
      case BILL ->
          line.put("job", record.getBill().getJob()).put("millis", record.getBill().getMillis());
      case PRUNED -> line.put("job", record.getPruned().getJob());
      case EXPIRE -> line.put("job", record.getExpire().getJob());
      case SWEPT -> line.put("job", record.getSwept().getJob());
      case FORGET -> line.put("job", record.getForget().getJob());
      case VOUCH -> line.put("step", record.getVouch().getStepCase().name());
      case PUT ->
          line.put("put", record.getPut().getToken())
              .put("analyst", record.getPut().getAnalyst())
              .put("step", record.getPut().getStepCase().name());
      case ADOPT -> line.put("job", record.getAdopt().getJob());
      case CATALOG ->
          line.put("job", record.getCatalog().getJob())
              .put("step", record.getCatalog().getStepCase().name());
      case SET_CAP ->
          line.put("analyst", record.getSetCap().getAnalyst())
              .put(
                  "dollars",
                  record.getSetCap().hasDollars()
                      ? Double.valueOf(record.getSetCap().getDollars())
                      : null);
      case DRAIN_HOST ->
          line.put("host", record.getDrainHost().getHost())
              .put("seconds", record.getDrainHost().getSeconds());
      case USERS -> line.put("users", record.getUsers().getUsersCount());
      case RAISE_LEVEL -> line.put("level", record.getRaiseLevel().getLevel());
      case RAISE_LIMITS ->
          line.put("job", record.getRaiseLimits().getJob())
              .put("analyst", record.getRaiseLimits().getAnalyst())
              .put("deadlineMs", record.getRaiseLimits().getDeadlineMs())
              .put("maxDollars", record.getRaiseLimits().getMaxDollars());
      case DROP_WORK -> line.put("job", record.getDropWork().getJob());
      case CHANGE_NOT_SET -> {}
    }
  }

  private static void describe(CommitCheckpoint commit, ObjectNode line) {
    Checkpoint checkpoint = commit.getCommit().getCheckpoint();
    ArrayNode segments =
        describe(commit.getCommit().getLease(), line)
            .put("worker", commit.getWorker())
            .put("kind", commit.getCommit().getKind().name())
            .put("checkpoint", spell(checkpoint.getId()))
            .put("predecessor", spell(checkpoint.getPredecessor()))
            .put("position", checkpoint.getPosition())
            .putArray("segments");
    checkpoint.getSegmentsList().forEach(segment -> segments.add(segment.getKey()));
    checkpoint.getCutsList().forEach(cut -> line.withArrayProperty("cuts").add(cut));
    for (StageSpec stage : checkpoint.getPlanList()) {
      ObjectNode planned = line.withArrayProperty("plan").addObject();
      stage.getInputsList().forEach(planned.putArray("inputs")::add);
      ArrayNode tasks = planned.putArray("tasks");
      stage
          .getTasksList()
          .forEach(task -> tasks.addArray().add(task.getStart()).add(task.getEnd()));
    }
  }

  private static ObjectNode describe(LeaseRef lease, ObjectNode line) {
    return line.put("job", lease.getJob())
        .put("stage", lease.getStage())
        .put("task", lease.getTask())
        .put("token", lease.getToken());
  }

  private static String spell(CheckpointId id) {
    return id.getToken() + "." + id.getSequence();
  }

  private void write(ObjectNode line) {
    lines.writeBytes(JSON.writeValueAsBytes(line));
    lines.write('\n');
  }

  void flush() {
    if (lines.size() == 0) {
      return;
    }
    try {
      lines.writeTo(file);
      lines.reset();
    } catch (IOException e) {
      throw new UncheckedIOException("the audit trail cannot be written: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
