package dev.mayfly.client.submit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.CommitTask;
import dev.mayfly.api.task.PlanningTask;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.StatementTry;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.api.TryHeading;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.SendNotes;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A planned job as bytes, ready to upload. All that can be wrong with it locally is behind it. */
final class EncodedJob {
  private static final int LABEL_CHARACTERS = 500;

  private final PlannedTransaction planned;
  private final TaskGraph graph;
  private final byte[] jar;

  /** The JAR, or nothing if no stage uses it: such a job can share warm workers, as SQL does. */
  private final byte[] shipped;

  private final List<byte[]> code = new ArrayList<>();
  private final Parts parts;

  /** Empty if its work is not to be kept after a failure. */
  private final byte[] recipe;

  private final String source;
  private final @Nullable StatementTry statement;

  EncodedJob(
      PlannedTransaction planned,
      @Nullable JobJar jobJar,
      Submission submission,
      StoreCatalog catalog,
      int level)
      throws IOException {
    this.planned = planned;
    graph = planned.graph();
    long tasks = graph.stages().stream().mapToLong(stage -> stage.tasks().size()).sum();
    int mostStages =
        Limits.stagesFor(
            graph.stages().stream()
                .filter(
                    stage ->
                        stage.code() instanceof CommitTask
                            || (planned.phase() != null && stage.equals(graph.stages().getLast())))
                .mapToInt(stage -> stage.inputs().size())
                .sum());
    if (graph.stages().size() > mostStages || tasks > Limits.JOB_TASKS) {
      throw new BadInputException(
          "the job has %d stages and %d tasks, and may have %d and %d"
              .formatted(graph.stages().size(), tasks, mostStages, Limits.JOB_TASKS),
          // The counts depend on the input, so a user who is not trusted is told only this.
          new RefusedException(
              new Refusal(
                  Refusal.Reason.TOO_LARGE,
                  "The statement needs more than %d stages or %d tasks; divide it into smaller ones"
                      .formatted(mostStages, Limits.JOB_TASKS))));
    }

    this.jar = jobJar == null ? new byte[0] : jobJar.bytes();
    for (TaskGraph.Stage stage : graph.stages()) {
      code.add(StageCode.serialize(stage, jobJar == null ? _ -> {} : jobJar::requireShipped));
    }
    shipped = jobJar != null && jobJar.isNeeded() ? jar : new byte[0];
    if (shipped.length > 0
        && submission.resumption().required()
        && !submission.resumption().repeatable()) {
      throw new IllegalArgumentException(
          "nothing shows whether the job's own code reads a clock, chance or anything but its"
              + " inputs; add --repeatable if it does not, or else submit it anew");
    }
    List<byte[]> uses = new ArrayList<>(code);
    uses.add(shipped);
    Optional<Recipe> kept = Recipe.of(submission, planned, catalog, jar);
    boolean isTyped = level >= StatementTry.LEVEL;
    StatementTry made = tryOf(submission, kept, isTyped);
    statement = isTyped ? made : null;
    String heading = isTyped || made == null ? "" : TryHeading.of(made);
    source = cut(heading + submission.description(), Limits.JOB_SOURCE);
    recipe = tasks == 0 || kept.isEmpty() ? new byte[0] : kept.get().encode();
    uses.add(recipe);
    graph.stages().forEach(stage -> stage.tasks().forEach(task -> uses.add(task.payload())));
    this.parts = new Parts(uses);
  }

  /** Null unless its client makes another try after a conflict. */
  private @Nullable StatementTry tryOf(
      Submission submission, Optional<Recipe> kept, boolean isTyped) throws IOException {
    Map<String, String> origin = kept.map(Recipe::origin).orElse(submission.resumption().origin());
    String number = origin.get(Recipe.TRY);
    if (number == null) {
      return null;
    }
    CommitKey key = planned.transaction().key();
    long clockMs =
        TimeUnit.NANOSECONDS.toMillis(Long.parseLong(origin.getOrDefault(Recipe.CLOCK, "0")));
    return new StatementTry(
        Integer.parseInt(number),
        kept.isEmpty()
            ? new byte[0]
            : isTyped ? kept.get().forStatement() : kept.get().forHeading(submission.description()),
        key == null ? null : SendNotes.of(key, clockMs, origin));
  }

  /** Identifies the submit, by its source if it has one and otherwise by its whole plan. */
  String requestHash(Submission submission) {
    MessageDigest digest = digestOfSource(submission, jar);
    if (submission.source().isEmpty()) {
      add(digest, graph.format() + graph.columns());
      for (int i = 0; i < code.size(); i++) {
        TaskGraph.Stage stage = graph.stages().get(i);
        add(digest, stage.inputs().toString());
        parts.digest(code.get(i), digest);
        for (TaskGraph.Task task : stage.tasks()) {
          add(digest, task.start() + "-" + task.end());
          parts.digest(task.payload(), digest);
        }
      }
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  /** The {@link #requestHash} of a submit that has a source, which needs no plan. */
  static String sourceHash(Submission submission, @Nullable JobJar jar) throws IOException {
    byte[] bytes = jar == null ? new byte[0] : jar.bytes();
    return HexFormat.of().formatHex(digestOfSource(submission, bytes).digest());
  }

  private static MessageDigest digestOfSource(Submission submission, byte[] jar) {
    MessageDigest digest = Hashes.sha256();
    add(digest, submission.output() + " " + submission.replace());
    if (jar.length > 0) {
      digest.update(Hashes.sha256().digest(jar));
    }
    submission.source().forEach(text -> add(digest, text));
    return digest;
  }

  /**
   * The workers to start at once. A first stage that is narrower than a later one is usually short,
   * such as the scan of a table to broadcast, so the later one's workers start with it.
   */
  int workersToStart() {
    int first = 0;
    int widest = 0;
    for (TaskGraph.Stage stage : graph.stages()) {
      first += stage.inputs().isEmpty() ? stage.tasks().size() : 0;
      widest = Math.max(widest, widthOf(stage));
    }
    return Math.max(first, widest);
  }

  /** The size of those workers, which is what the widest stage asks for. */
  int memoryToStartMb() {
    return graph.stages().stream()
        .max(Comparator.comparingInt(EncodedJob::widthOf))
        .map(TaskGraph.Stage::memoryMb)
        .orElse(0);
  }

  private static int widthOf(TaskGraph.Stage stage) {
    return stage.code() instanceof PlanningTask planning
        ? planning.expectedWidth()
        : stage.tasks().size();
  }

  boolean hasCommitKey() {
    return planned.transaction().key() != null;
  }

  void upload(ObjectStore store, String job) throws IOException {
    parts.upload(store, job);
    Parallel.map(
        planned.uploads(),
        Parallel.TRANSFERS,
        upload -> {
          upload.store(store, job);
          return upload;
        });
  }

  SubmitRequest request(Submission submission, String job) {
    List<SubmitRequest.Stage> stages = new ArrayList<>();
    for (int i = 0; i < code.size(); i++) {
      TaskGraph.Stage stage = graph.stages().get(i);
      List<SubmitRequest.Task> tasks =
          stage.tasks().stream()
              .map(
                  t ->
                      new SubmitRequest.Task(
                          t.start(),
                          t.end(),
                          t.weight(),
                          part(t.payload()),
                          t.uncut().isEmpty() ? null : t.uncut()))
              .toList();
      TaskGraph.Merging merges = stage.merges();
      stages.add(
          new SubmitRequest.Stage(
              label(stage.name()),
              parts.partFor(code.get(i)),
              stage.inputs(),
              tasks,
              stage.minSplit(),
              merges == null
                  ? null
                  : new SubmitRequest.Merging(merges.mostParts(), merges.shrinks()),
              stage.code() instanceof CommitTask,
              stage.memoryMb()));
    }
    List<SubmitRequest.Column> columns =
        graph.columns().stream().map(c -> new SubmitRequest.Column(c.name(), c.type())).toList();
    Transaction transaction = planned.transaction().asMadeBy(job);
    return new SubmitRequest(
        submission.name(),
        part(shipped),
        stages,
        graph.format(),
        columns,
        source,
        submission.limits(),
        transaction.equals(Transaction.reading(List.of())) ? null : transaction,
        recipe.length == 0
            ? null
            : new SubmitRequest.Resumable(
                parts.partFor(recipe), submission.resumption().repeatable()),
        planned.phase(),
        statement);
  }

  /** Stepping back by a code point never parts a surrogate pair. */
  static String cut(String text, int mostCharacters) {
    return text.length() <= mostCharacters
        ? text
        : text.substring(0, text.offsetByCodePoints(mostCharacters, -1)) + "…";
  }

  private SubmitRequest.@Nullable Part part(byte[] bytes) {
    return bytes.length == 0 ? null : parts.partFor(bytes);
  }

  private static void add(MessageDigest digest, String text) {
    digest.update((text.length() + ":" + text).getBytes(UTF_8));
  }

  /** A stage is named after its table, whose location may be far longer than the API takes. */
  private static String label(String name) {
    return name.codePointCount(0, name.length()) <= LABEL_CHARACTERS
        ? name
        : name.substring(0, name.offsetByCodePoints(0, LABEL_CHARACTERS - 1)) + "…";
  }
}
