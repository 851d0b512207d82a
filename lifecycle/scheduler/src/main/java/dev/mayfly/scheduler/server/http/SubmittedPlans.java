package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Json.check;
import static dev.mayfly.scheduler.server.http.Json.required;
import static dev.mayfly.scheduler.server.http.Json.text;

import com.google.protobuf.ByteString;
import dev.mayfly.proto.Blob;
import dev.mayfly.proto.ColumnSpec;
import dev.mayfly.proto.JobSpec;
import dev.mayfly.proto.MergeSpec;
import dev.mayfly.proto.OutputSpec;
import dev.mayfly.proto.Phases;
import dev.mayfly.proto.ResumeSpec;
import dev.mayfly.proto.Slice;
import dev.mayfly.proto.StageSpec;
import dev.mayfly.proto.StatementSpec;
import dev.mayfly.proto.TaskSpec;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.StatementTry;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.api.catalog.SendNotes;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.core.state.catalog.Proposal;
import dev.mayfly.scheduler.core.state.rules.MergeRules;
import dev.mayfly.scheduler.core.state.statements.KeySend;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Checks a submitted plan and encodes it for the log. Every member must be able to apply what
 * passes, and every grant made from it must fit a frame. Code and payloads stay opaque bytes.
 */
final class SubmittedPlans {
  private static final int NAME_CHARACTERS = 1000;
  private static final int SENDER_CHARACTERS = 64;
  private static final int MAX_COLUMNS = 10_000;

  // These two are the planner's limits on a column.
  private static final int COLUMN_NAME_CHARACTERS = 1024;
  private static final int TYPE_CHARACTERS = 20_000;

  /** Whoever shows an output holds its types all at once. */
  private static final int ALL_TYPES_CHARACTERS = 10_000_000;

  private static final Pattern SHA256 = Pattern.compile("[0-9a-f]{64}");
  private static final Pattern UPLOAD = Pattern.compile(Layout.uploadName(SHA256.pattern()));

  private static final Pattern TAG = Pattern.compile("\\w{1,16}");
  private static final Pattern NOTE = Pattern.compile("[\\w-]{0,64}@\\d{1,18}");

  private SubmittedPlans() {}

  static JobSpec encode(SubmitRequest plan, LimitPolicy policy) {
    List<SubmitRequest.Stage> stages = required(plan.stages(), "stages");

    limit(stages.size(), Limits.stagesFor(Limits.COMMIT_INPUTS), "a job", "stages");
    JobSpec.Builder spec =
        JobSpec.newBuilder()
            .setName(text(plan.name(), "name", NAME_CHARACTERS))
            .setSource(
                text(Objects.requireNonNullElse(plan.source(), ""), "source", Limits.JOB_SOURCE))
            .setOutput(output(plan));
    JobLimits limits = Objects.requireNonNullElse(plan.limits(), JobLimits.DEFAULTS);
    limits.problem().ifPresent(problem -> check(false, problem));
    for (JobLimits each : List.of(policy.defaults(), limits)) {
      Optional.ofNullable(each.deadlineMs()).ifPresent(spec::setDeadlineMs);
      Optional.ofNullable(each.maxDollars()).ifPresent(spec::setMaxDollars);
      Optional.ofNullable(each.priority()).ifPresent(spec::setPriority);
    }
    if (plan.jar() != null) {
      spec.setJar(blob(plan.jar(), "jar"));
    }
    SubmitRequest.Resumable resumable = plan.resumable();
    if (resumable != null) {
      spec.setResume(
          ResumeSpec.newBuilder()
              .setKeepMs(policy.keepFailed().toMillis())
              .setRecipe(blob(required(resumable.recipe(), "resumable.recipe"), "resumable.recipe"))
              .setRepeatable(resumable.repeatable()));
    }
    if (plan.transaction() != null) {
      spec.setTransaction(SubmittedTransactions.encode(plan.transaction()));
    } else if (plan.phase() != null) {
      // Only a job that has one from its start is admitted to commit.
      spec.setTransaction(TransactionSpec.getDefaultInstance());
    }
    Optional.ofNullable(plan.phase()).map(SubmittedPlans::phases).ifPresent(spec::setPhases);
    Optional.ofNullable(plan.statement())
        .map(SubmittedPlans::statement)
        .ifPresent(spec::setStatement);
    if (stages.isEmpty()) {
      check(
          Proposal.commits(spec.getTransaction()) || spec.hasPhases(),
          "a job needs at least one stage");
      spec.addStages(StageSpec.newBuilder().setName("change the catalog"));
    }
    long tasks = 0;
    for (int index = 0; index < stages.size(); index++) {
      String field = "stages[" + index + "]";
      SubmitRequest.Stage stage = required(stages.get(index), field);
      tasks += required(stage.tasks(), field + ".tasks").size();
      limit(tasks, Limits.JOB_TASKS, "a job", "tasks");
      boolean ends = stage.commits() || (spec.getPhases().getOpen() && index == stages.size() - 1);
      spec.addStages(stage(stage, index, ends, field));
    }
    check(
        !spec.getPhases().getOpen()
            || spec.getStagesList().stream().noneMatch(StageSpec::getCommits),
        "only a job's last phase may commit");
    limitShape(spec.getStagesList(), spec.getPhases().getOpen());
    MergeRules.problem(List.of(), spec.getStagesList()).ifPresent(problem -> check(false, problem));
    JobSpec encoded = spec.build();
    limit(encoded.getSerializedSize(), Limits.JOB_SPEC_BYTES, "an encoded plan", "bytes");
    return encoded;
  }

  /** A transaction may have more stages than other jobs, but no longer chains and no more links. */
  private static void limitShape(List<StageSpec> stages, boolean isOpen) {
    StageSpec last = stages.getLast();
    limit(
        stages.size(),
        Limits.stagesFor(last.getCommits() || isOpen ? last.getInputsCount() : 0),
        "a job",
        "stages");
    limit(
        stages.stream().mapToLong(StageSpec::getInputsCount).sum(),
        Limits.JOB_STAGES * Limits.JOB_STAGES,
        "a job",
        "inputs of stages");
    int[] depths = new int[stages.size()];
    for (int at = 0; at < depths.length; at++) {
      depths[at] =
          1
              + stages.get(at).getInputsList().stream()
                  .mapToInt(input -> depths[input])
                  .max()
                  .orElse(0);
      limit(depths[at], Limits.JOB_STAGES, "a chain", "stages");
    }
  }

  private static StatementSpec statement(StatementTry made) {
    check(made.number() > 0, "statement.number starts at 1");
    byte[] recipe = required(made.recipe(), "statement.recipe");
    limit(recipe.length, StatementTry.MOST_RECIPE_BYTES, "a statement's recipe", "bytes");
    StatementSpec.Builder spec =
        StatementSpec.newBuilder()
            .setTryNumber(made.number())
            .setRecipe(ByteString.copyFrom(recipe));
    Optional.ofNullable(made.send())
        .map(send -> KeySend.specOf(checked(send)))
        .ifPresent(spec::setSend);
    return spec.build();
  }

  /** The key becomes part of an object's name, and other users' clients read the notes. */
  static SendNotes checked(SendNotes send) {
    Map<String, String> found = required(send.found(), "found");
    limit(found.size(), 2 * Transaction.MOST_WRITES + 2, "a send", "notes");
    check(
        matches(TAG, send.key())
            && matches(TAG, send.statement())
            && send.clockMs() >= 0
            && found.entrySet().stream()
                .allMatch(note -> matches(TAG, note.getKey()) && matches(NOTE, note.getValue())),
        "a send's notes are malformed");
    return send;
  }

  private static Phases phases(SubmitRequest.Phase phase) {
    String sender = text(phase.sender(), "phase.sender", SENDER_CHARACTERS);
    check(!sender.isEmpty() && phase.number() >= 0, "a phase needs a sender, and a number from 0");
    return Phases.newBuilder()
        .setSender(sender)
        .setNumber(phase.number())
        .setOpen(phase.open())
        .setReadsOutputs(phase.readsOutputs())
        .build();
  }

  private static OutputSpec output(SubmitRequest plan) {
    OutputSpec.Builder output =
        OutputSpec.newBuilder().setFormat(text(plan.format(), "format", NAME_CHARACTERS));
    List<SubmitRequest.Column> columns = required(plan.columns(), "columns");
    limit(columns.size(), MAX_COLUMNS, "an output", "columns");
    for (SubmitRequest.Column column : columns) {
      String field = "columns[" + output.getColumnsCount() + "]";
      required(column, field);
      output.addColumns(
          ColumnSpec.newBuilder()
              .setName(text(column.name(), field + ".name", COLUMN_NAME_CHARACTERS))
              .setType(text(column.type(), field + ".type", TYPE_CHARACTERS)));
    }
    long typeCharacters = columns.stream().mapToLong(column -> column.type().length()).sum();
    limit(typeCharacters, ALL_TYPES_CHARACTERS, "an output", "characters in its columns' types");
    return output.build();
  }

  private static StageSpec stage(SubmitRequest.Stage stage, int index, boolean ends, String field) {
    check(stage.memoryMb() >= 0, field + ".memoryMb is negative");
    check(stage.minSplit() >= 0, field + ".minSplit is negative");
    StageSpec.Builder spec =
        StageSpec.newBuilder()
            .setName(text(stage.name(), field + ".name", NAME_CHARACTERS))
            .setCode(blob(required(stage.code(), field + ".code"), field + ".code"))
            .setMinSplit(stage.minSplit())
            .setMemoryMb(stage.memoryMb())
            .setCommits(stage.commits());
    SubmitRequest.Merging merges = stage.merges();
    if (merges != null) {
      spec.setMerges(
          MergeSpec.newBuilder().setMostParts(merges.mostParts()).setShrinks(merges.shrinks()));
    }
    limit(
        required(stage.inputs(), field + ".inputs").size(),
        ends ? Limits.COMMIT_INPUTS : Limits.JOB_STAGES,
        field,
        "inputs");
    for (Integer input : stage.inputs()) {
      check(
          input != null && input >= 0 && input < index,
          field + ".inputs names stage " + input + ", but a stage reads only earlier stages");
      spec.addInputs(input);
    }
    for (SubmitRequest.Task task : stage.tasks()) {
      String place = field + ".tasks[" + spec.getTasksCount() + "]";
      spec.addTasks(task(required(task, place), place));
    }
    return spec.build();
  }

  private static TaskSpec task(SubmitRequest.Task task, String field) {
    if (task.start() < 0 || task.end() < task.start() || task.weight() < 0) {
      throw Json.invalid(
          "%s needs 0 <= start <= end and 0 <= weight, but has start %d, end %d and weight %d"
              .formatted(field, task.start(), task.end(), task.weight()));
    }
    TaskSpec.Builder spec =
        TaskSpec.newBuilder().setStart(task.start()).setEnd(task.end()).setWeight(task.weight());
    List<Long> uncut = task.uncut() == null ? List.of() : task.uncut();
    check(
        uncut.size() % 2 == 0 && uncut.size() <= 2 * Limits.UNCUT_SPANS,
        field + ".uncut must be at most " + Limits.UNCUT_SPANS + " pairs of positions");
    for (Long bound : uncut) {
      check(
          bound != null && (spec.getUncutCount() == 0 || bound >= spec.getUncutList().getLast()),
          field + ".uncut must ascend");
      spec.addUncut(bound);
    }
    if (task.payload() != null) {
      spec.setPayload(blob(task.payload(), field + ".payload"));
    }
    return spec.build();
  }

  private static Blob blob(SubmitRequest.Part part, String field) {
    byte[] inline = part.inline();
    SubmitRequest.Stored stored = part.stored();
    if (stored == null) {
      byte[] bytes = required(inline, field + ".inline");
      limit(bytes.length, Limits.INLINE_BLOB, field, "inline bytes");
      return Blob.newBuilder().setInline(ByteString.copyFrom(bytes)).build();
    }
    check(inline == null, field + " is both inline and stored");
    check(
        matches(UPLOAD, stored.name()),
        field + ".stored.name must be " + Layout.uploadName("") + " and a SHA-256 in lower case");
    check(matches(SHA256, stored.sha256()), field + ".stored.sha256 must be 64 digits of 0-9a-f");
    check(
        stored.offset() >= 0 && stored.length() >= 0 && stored.offset() + stored.length() >= 0,
        field + ".stored has a negative or overflowing range");
    Slice.Builder slice =
        Slice.newBuilder()
            .setName(stored.name())
            .setOffset(stored.offset())
            .setLength(stored.length())
            .setSha256(ByteString.copyFrom(HexFormat.of().parseHex(stored.sha256())));
    Long crc32c = stored.crc32c();
    if (crc32c != null) {
      check(crc32c >>> 32 == 0, field + ".stored.crc32c must be from 0 to 4294967295");
      slice.setCrc32C(crc32c.intValue());
    }
    return Blob.newBuilder().setStored(slice).build();
  }

  private static boolean matches(Pattern pattern, @Nullable String text) {
    return text != null && pattern.matcher(text).matches();
  }

  private static void limit(long count, int max, String whole, String parts) {
    if (count > max) {
      throw new RefusedException(
          Refusal.Reason.TOO_LARGE,
          "%s may have at most %d %s, not %d".formatted(whole, max, parts, count));
    }
  }
}
