package dev.mayfly.statements;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.submit.Submission;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Plans one try of a statement, and returns as soon as its job is durable, if it needs one. */
@FunctionalInterface
public interface TryPlanner {
  /**
   * Starts a try.
   *
   * @param options give the try its name, its limits and its submit key
   * @param reserved hears the job's id before the job can start
   */
  Outcome start(EarlierTry earlier, UnaryOperator<Submission> options, Consumer<String> reserved)
      throws IOException;

  /** That of a job which publishes at an output path. */
  static TryPlanner of(MayflyClient client, Submission submission) {
    return (_, options, reserved) ->
        new Outcome.Query(client.submit(options.apply(submission), reserved), null);
  }

  /** The same, with these options before each try's own. */
  default TryPlanner with(UnaryOperator<Submission> common) {
    return (earlier, options, reserved) ->
        start(earlier, plain -> options.apply(common.apply(plain)), reserved);
  }
}
