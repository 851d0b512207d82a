package dev.mayfly.client.submit;

import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.api.task.TaskJob;
import dev.mayfly.operators.planner.Planner;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;

/** Runs a job's planning code. */
public final class JobPlanner {
  private JobPlanner() {}

  /**
   * Plans a {@link Job} or a {@link TaskJob}.
   *
   * @throws BadInputException if it is neither, or if its code throws
   */
  public static TaskGraph of(Object job, Catalog catalog, List<String> arguments)
      throws IOException {
    String name = job.getClass().getName();
    try {
      return switch (job) {
        case TaskJob tasks -> tasks.plan(catalog, arguments);
        case Job dataflow -> Planner.plan(dataflow.define(arguments), catalog);
        default ->
            throw new BadInputException(
                "%s implements neither %s nor %s"
                    .formatted(name, Job.class.getName(), TaskJob.class.getName()));
      };
    } catch (IOException | BadInputException e) {
      throw e;
    } catch (Exception e) {
      String cause = e instanceof IllegalArgumentException ? e.getMessage() : e.toString();
      throw new BadInputException(name + " could not be planned: " + cause + place(e, name), e);
    }
  }

  /** The innermost line of the job's own class that led to a failure. */
  private static String place(Exception failure, String jobClass) {
    return Arrays.stream(failure.getStackTrace())
        .filter(frame -> frame.getClassName().startsWith(jobClass))
        .map(frame -> " (" + frame.getFileName() + ":" + frame.getLineNumber() + ")")
        .findFirst()
        .orElse("");
  }
}
