package dev.mayfly.statements;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.client.submit.Recipe;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.api.JobLimits;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.sql.script.SqlException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The first try of a trusted user's statement, as a command gives it to a gateway to plan.
 *
 * @param key the random submit key of its job, which the command closes if it gets no answer
 */
public record Handover(String release, String key, String name, JobLimits limits, Recipe recipe) {
  /**
   * What has come of it. Unless it has a job, none will start, and with no error either the command
   * is to plan it.
   *
   * @param columns the names of a query's
   */
  public record Answer(
      @Nullable String job,
      @Nullable List<String> columns,
      List<String> notices,
      @Nullable Mistake mistake,
      @Nullable Refusal refusal) {
    public static final Answer DECLINED = new Answer(null, null, List.of(), null, null);

    /** Throws its error as planning would have in this process. */
    public void requireNoError() throws RefusedException {
      if (refusal != null) {
        throw new RefusedException(refusal);
      } else if (mistake != null) {
        throw mistake.code() == null
            ? new BadInputException(mistake.problem())
            : new SqlException(mistake.code(), mistake.line(), mistake.column(), mistake.problem());
      }
    }
  }

  /** One in the SQL, or with no code in its input. */
  public record Mistake(SqlException.@Nullable Code code, int line, int column, String problem) {}

  /** The submit must be of SQL, and have no submit key. */
  public static Handover of(Submission first) {
    return new Handover(
        Release.CURRENT.toString(),
        UUID.randomUUID().toString(),
        first.name(),
        first.limits(),
        new Recipe(
            0,
            0,
            first.output(),
            "",
            first.replace(),
            OnChange.REFUSE,
            false,
            false,
            first.resumption().origin()));
  }

  /** Not as JSON, which would cost the command more than all the rest. */
  public byte[] encode() throws IOException {
    var bytes = new ByteArrayOutputStream();
    var out = new DataOutputStream(bytes);
    for (Object field :
        Arrays.<@Nullable Object>asList(
            release, key, name, limits.deadlineMs(), limits.maxDollars(), limits.priority())) {
      out.writeUTF(Objects.toString(field, ""));
    }
    out.write(recipe.encode());
    return bytes.toByteArray();
  }

  /** Empty if it is from another release, which might read the statement differently. */
  public static Optional<Handover> decode(byte[] bytes) throws IOException {
    var in = new DataInputStream(new ByteArrayInputStream(bytes));
    String release = in.readUTF();
    if (!release.equals(Release.CURRENT.toString())) {
      return Optional.empty();
    }
    String key = in.readUTF();
    String name = in.readUTF();
    var limits =
        new JobLimits(
            number(in, Long::valueOf), number(in, Double::valueOf), number(in, Integer::valueOf));
    return Recipe.decode(in.readAllBytes())
        .map(recipe -> new Handover(release, key, name, limits, recipe));
  }

  private static <T> @Nullable T number(DataInputStream in, Function<String, T> parse)
      throws IOException {
    String text = in.readUTF();
    return text.isEmpty() ? null : parse.apply(text);
  }

  /** Plans and submits it. If this throws, its job may yet start. */
  public Answer start(MayflyClient client) throws IOException {
    List<String> notices = new CopyOnWriteArrayList<>();
    Answer none;
    try {
      TryPlanner planner =
          Replanning.inGateway(client.telling(notices::add), name, recipe, true).orElseThrow();
      switch (planner.start(
          EarlierTry.NONE,
          plain -> plain.named(name).limitedTo(limits).underDrawnKey(key),
          _ -> {})) {
        case Outcome.Change(_, JobStatus job) when !job.repeat() -> {
          return new Answer(job.id(), null, notices, null, null);
        }
        case Outcome.Query(JobStatus job, Schema columns) when columns != null -> {
          return new Answer(
              job.id(),
              columns.columns().stream().map(Schema.Column::name).toList(),
              notices,
              null,
              null);
        }
        default -> none = Answer.DECLINED;
      }
    } catch (SqlException e) {
      none =
          new Answer(
              null, null, notices, new Mistake(e.code(), e.line(), e.column(), e.problem()), null);
    } catch (BadInputException e) {
      none =
          new Answer(
              null, null, notices, new Mistake(null, 0, 0, String.valueOf(e.getMessage())), null);
    } catch (RefusedException e) {
      // The command waits for room much longer than a planner can.
      none =
          e.refusal().retryAfterSeconds() > 0
              ? Answer.DECLINED
              : new Answer(null, null, notices, null, e.refusal());
    }
    // The same request may have come before, and its answer have been lost.
    JobStatus own = client.api().key(key).job();
    if (own != null && own.state() != JobState.ABANDONED) {
      throw new IOException("job " + own.id() + " has the statement's submit key");
    }
    return none;
  }
}
