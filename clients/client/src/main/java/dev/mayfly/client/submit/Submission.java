package dev.mayfly.client.submit;

import dev.mayfly.api.dataflow.TableJob;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.scheduler.api.OutputPaths;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A job to submit, and where to publish it.
 *
 * @param jar the job's classes, or null if workers have them all
 * @param source what the plan is made from. Two submits with one key are the same job if these are
 *     equal, even when the inputs have changed between them. If empty, the plans must be equal.
 * @param key the analyst's name for this submit, or null for a random one. Submitting a key again
 *     returns the job that it started.
 * @param retry whether the key starts another job if it has only failed. After a success, that job
 *     is returned only if nothing has changed
 * @param onChange what a retry does otherwise
 * @param allowLoop whether a retry may replace its output whichever version of that its input was
 *     made from, and by whatever way
 * @param firstTriedAt when its key was first sent, in Unix milliseconds, or null for now
 */
public record Submission(
    String name,
    @Nullable Path jar,
    Work work,
    List<String> source,
    String output,
    boolean replace,
    @Nullable String key,
    JobLimits limits,
    String description,
    boolean retry,
    OnChange onChange,
    boolean allowLoop,
    @Nullable Long firstTriedAt,
    Resumption resumption) {

  /** The output path of a job that changes the catalog. */
  public static final String NO_OUTPUT = "";

  public Submission {
    source = List.copyOf(source);
    boolean mayCommit = work instanceof Transacting || work instanceof TableJobClass;
    if (!(mayCommit && output.equals(NO_OUTPUT))) {
      output = OutputPaths.normalise(output);
    }
    if (replace && work instanceof Planned) {
      throw new IllegalArgumentException(
          "a graph that was planned before the submit can't replace an output, since it may have"
              + " read a version that has been replaced since; give Submission.of the code that"
              + " plans it");
    }
    if (retry && key == null) {
      throw new IllegalArgumentException("--retry needs a --key, which is the same on every try");
    }
    if (!retry && (onChange != OnChange.REFUSE || allowLoop)) {
      throw new IllegalArgumentException("--on-change and --allow-loop need --key and --retry");
    }
    if (limits.problem().isPresent()) {
      throw new IllegalArgumentException(limits.problem().get());
    }
  }

  /** With a key that never starts another job. */
  public Submission(
      String name,
      @Nullable Path jar,
      Work work,
      List<String> source,
      String output,
      boolean replace,
      @Nullable String key,
      JobLimits limits,
      String description) {
    this(
        name,
        jar,
        work,
        source,
        output,
        replace,
        key,
        limits,
        description,
        false,
        OnChange.REFUSE,
        false,
        null,
        Resumption.NONE);
  }

  /** With the cluster's limits. */
  public Submission(
      String name,
      @Nullable Path jar,
      Work work,
      List<String> source,
      String output,
      boolean replace,
      @Nullable String key) {
    this(
        name,
        jar,
        work,
        source,
        output,
        replace,
        key,
        JobLimits.DEFAULTS,
        String.join("\n", source));
  }

  /** Where the plan comes from. */
  public sealed interface Work {}

  /** A {@code Job} or a {@code TaskJob} in the JAR. */
  public record JobClass(String name, List<String> arguments) implements Work {}

  /** A {@link TableJob} in the JAR. */
  record TableJobClass(String name, TablePlanning planning) implements Work {}

  /** Plans such a job, which takes the libraries for tables. */
  public interface TablePlanning {
    PlannedTransaction plan(TableJob job, StoreCatalog catalog) throws IOException;
  }

  /** Whether a class in a JAR is a {@link TableJob}. */
  public static boolean usesTables(Path jar, String className) throws IOException {
    try (JobJar opened = new JobJar(jar)) {
      return opened.usesTables(className);
    }
  }

  /** Such a job, with {@link #NO_OUTPUT} if it appends. */
  public static Submission ofTableJob(
      Path jar, String className, List<String> arguments, TablePlanning planning, String output) {
    return ofClass(jar, className, arguments, new TableJobClass(className, planning), output);
  }

  private static Submission ofClass(
      Path jar, String className, List<String> arguments, Work work, String output) {
    return new Submission(
            className.substring(className.lastIndexOf('.') + 1),
            jar,
            work,
            Stream.concat(Stream.of(className), arguments.stream()).toList(),
            output,
            false,
            null)
        .madeFrom(new ClassOrigin(jar, className, arguments).toMap());
  }

  /** A plan that was made before the submit, and can't be made again. */
  record Planned(TaskGraph graph) implements Work {}

  /** Code in this process. It runs again if its inputs change meanwhile. */
  public non-sealed interface Planning extends Work {
    TaskGraph plan(StoreCatalog catalog) throws IOException;
  }

  /** As {@link Planning}, for a job that reads or changes the catalog of tables. */
  public non-sealed interface Transacting extends Work {
    PlannedTransaction plan(StoreCatalog catalog) throws IOException;
  }

  /** A query of the catalog's tables, or with {@link #NO_OUTPUT} a change of them. */
  public static Submission transacting(
      String name, List<String> source, Transacting planning, String output) {
    return new Submission(name, null, planning, source, output, false, null);
  }

  /** A {@code Job} or a {@code TaskJob} from a JAR. */
  public static Submission of(Path jar, String className, List<String> arguments, String output) {
    return ofClass(
        jar, className, arguments, new JobClass(className, List.copyOf(arguments)), output);
  }

  /** A job that is planned when it is submitted. It must find its inputs in the given catalog. */
  public static Submission of(String name, @Nullable Path jar, Planning planning, String output) {
    return new Submission(name, jar, planning, List.of(), output, false, null);
  }

  /** A job that is already planned. Nothing tells what it read, so it can't replace an output. */
  public static Submission of(String name, @Nullable Path jar, TaskGraph graph, String output) {
    return new Submission(name, jar, new Planned(graph), List.of(), output, false, null);
  }

  /** A job that needs no JAR, such as a query, planned from its source when it is submitted. */
  public static Submission compiled(
      String name, List<String> source, Planning planning, String output) {
    return new Submission(name, null, planning, source, output, false, null);
  }

  /** Whether to publish a new version if the output path already has one. */
  public Submission replacing(boolean newVersion) {
    return changed(options -> options.replace = newVersion);
  }

  /** Sets the submit key. */
  public Submission withKey(@Nullable String submitKey) {
    return changed(options -> options.key = submitKey);
  }

  /** Makes its key, which must be set, one for a task that is retried. */
  public Submission retrying(boolean again) {
    return changed(options -> options.retry = again);
  }

  /** Says what a retry does if something has changed. It must come after {@link #retrying}. */
  public Submission onChange(OnChange choice) {
    return changed(options -> options.onChange = choice);
  }

  /** Answers for a loop that would be refused. It must come after {@link #retrying}. */
  public Submission allowingLoop(boolean allowed) {
    return changed(options -> options.allowLoop = allowed);
  }

  /**
   * Answers only for the loops that pass through these outputs, which may have been made from any
   * version of its own. It must come after {@link #retrying}.
   */
  public Submission withLookups(List<String> paths) {
    if (paths.isEmpty()) {
      return this;
    } else if (!retry) {
      throw new IllegalArgumentException("--lookup needs --key and --retry");
    }
    return madeFrom(Recipe.originOfLookups(paths.stream().map(OutputPaths::normalise).toList()));
  }

  /** Sets the name that lists of jobs show. */
  public Submission named(String shown) {
    return changed(options -> options.name = shown);
  }

  /** Sets its deadline, cost limit and priority. They are no part of what its key stands for. */
  public Submission limitedTo(JobLimits newLimits) {
    return changed(options -> options.limits = newLimits);
  }

  /** Sets what its page shows of what it runs. At first that is its source, one part a line. */
  public Submission describedAs(String text) {
    return changed(options -> options.description = text);
  }

  /** Says when its key was first sent, so that a repeat from before the history starts no job. */
  public Submission firstTriedAt(@Nullable Long millis) {
    return changed(options -> options.firstTriedAt = millis);
  }

  /** Has it go on from a failed job's work, and be refused if that is no longer kept. */
  public Submission resuming(String job) {
    return with(
        new Resumption(
            job, true, resumption.repeatable(), resumption.origin(), resumption.drawnKey()));
  }

  /** The same, but it then runs anew. It changes nothing if it already resumes a job. */
  public Submission resumingIfKept(@Nullable String job) {
    return resumption.job() != null
        ? this
        : with(
            new Resumption(
                job, false, resumption.repeatable(), resumption.origin(), resumption.drawnKey()));
  }

  /** Sets {@link Resumption#repeatable}. */
  public Submission repeatable(boolean declared) {
    return with(
        new Resumption(
            resumption.job(),
            resumption.required(),
            declared,
            resumption.origin(),
            resumption.drawnKey()));
  }

  /** Adds to {@link Resumption#origin}. */
  public Submission madeFrom(Map<String, String> more) {
    Map<String, String> origin = new HashMap<>(resumption.origin());
    origin.putAll(more);
    return with(
        new Resumption(
            resumption.job(),
            resumption.required(),
            resumption.repeatable(),
            origin,
            resumption.drawnKey()));
  }

  /** Sets {@link Resumption#drawnKey}. */
  public Submission underDrawnKey(String drawn) {
    return with(
        new Resumption(
            resumption.job(),
            resumption.required(),
            resumption.repeatable(),
            resumption.origin(),
            drawn));
  }

  private Submission with(Resumption changed) {
    return changed(options -> options.resumption = changed);
  }

  private Submission changed(Consumer<Options> change) {
    Options options = new Options(this);
    change.accept(options);
    return new Submission(
        options.name,
        jar,
        work,
        source,
        output,
        options.replace,
        options.key,
        options.limits,
        options.description,
        options.retry,
        options.onChange,
        options.allowLoop,
        options.firstTriedAt,
        options.resumption);
  }

  /** The components that a copy may change. */
  private static final class Options {
    String name;
    boolean replace;
    @Nullable String key;
    JobLimits limits;
    String description;
    boolean retry;
    OnChange onChange;
    boolean allowLoop;
    @Nullable Long firstTriedAt;
    Resumption resumption;

    Options(Submission of) {
      name = of.name;
      replace = of.replace;
      key = of.key;
      limits = of.limits;
      description = of.description;
      retry = of.retry;
      onChange = of.onChange;
      allowLoop = of.allowLoop;
      firstTriedAt = of.firstTriedAt;
      resumption = of.resumption;
    }
  }
}
