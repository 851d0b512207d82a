package dev.mayfly.worker;

import dev.mayfly.worker.lambda.Exit;
import dev.mayfly.worker.lambda.HugePages;
import dev.mayfly.worker.lambda.JobPrograms;
import dev.mayfly.worker.lambda.Restart;
import dev.mayfly.worker.lambda.RuntimeLoop;
import dev.mayfly.worker.lambda.Scratch;
import dev.mayfly.worker.session.InvocationEnd.Sequel;
import dev.mayfly.worker.session.Worker;
import dev.mayfly.worker.training.Training;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;

/** Serves invocations until the platform ends the process. */
public final class WorkerMain {
  private static final String RUNTIME_API = "AWS_LAMBDA_RUNTIME_API";

  private WorkerMain() {}

  public static void main(String[] arguments) {
    PrintStream errors = System.err;
    int status = 1;
    try {
      if (List.of(arguments).equals(List.of("--train"))) {
        Training.run();
        // An orderly exit is what writes the cache.
        System.exit(0);
      } else if (arguments.length > 0 || System.getenv(RUNTIME_API) == null) {
        errors.println(
            "a platform starts the worker, with " + RUNTIME_API + " set; or use --train");
      } else {
        serve(System.getenv());
        status = 0;
      }
    } catch (IOException | IllegalArgumentException e) {
      errors.println("the worker cannot go on: " + e.getMessage());
    } catch (Throwable e) {
      e.printStackTrace(errors);
    } finally {
      Exit.now(status);
    }
  }

  private static void serve(Map<String, String> environment) throws Throwable {
    Restart restart = new Restart();
    RuntimeLoop runtime = new RuntimeLoop(environment.getOrDefault(RUNTIME_API, ""));
    Worker worker;
    try {
      Scratch.clear();
      worker = Worker.ofProcess(environment, JobPrograms::track);
      worker.betweenSteps(new HugePages()::check);
    } catch (IOException | IllegalArgumentException e) {
      runtime.reportInitError(String.valueOf(e.getMessage()));
      throw e;
    }
    Sequel sequel;
    do {
      sequel = runtime.serveNext(worker);
    } while (sequel == Sequel.STAYS);
    if (sequel == Sequel.RESTARTS) {
      restart.attempt();
    }
  }
}
