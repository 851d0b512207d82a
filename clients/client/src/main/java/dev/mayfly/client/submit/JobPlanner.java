package dev.mayfly.client.submit;

import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.dataflow.TableJob;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.api.task.TaskJob;
import dev.mayfly.operators.planner.Planner;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;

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
    return blaming(
        job,
        () ->
            switch (job) {
              case TaskJob tasks -> tasks.plan(catalog, arguments);
              case Job dataflow -> Planner.plan(ofFiles(dataflow.define(arguments)), catalog);
              case TableJob _ ->
                  throw new BadInputException(name + " uses tables, so submit it as a PreparedJob");
              default ->
                  throw new BadInputException(
                      "%s implements neither %s nor %s"
                          .formatted(name, Job.class.getName(), TaskJob.class.getName()));
            });
  }

  private static Output ofFiles(Output result) {
    if (result.table().isPresent()) {
      throw new IllegalArgumentException("only a TableJob may append to a table");
    }
    return result;
  }

  /** Runs a job's own code, and blames the job for what that throws. */
  public static <T> T blaming(Object job, Callable<T> planning) throws IOException {
    String name = job.getClass().getName();
    try {
      return planning.call();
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
