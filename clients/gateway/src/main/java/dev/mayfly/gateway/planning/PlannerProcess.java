package dev.mayfly.gateway.planning;

import dev.mayfly.client.Parallel;
import dev.mayfly.gateway.protocol.ErrorName;
import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.gateway.protocol.StatementException;
import dev.mayfly.http.Durations;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One planner, which takes one statement at a time. Java can't stop a thread or cap its heap. */
final class PlannerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(PlannerProcess.class);
  private static final int OUT_OF_MEMORY_STATUS = 3;
  private static final Duration START = Duration.ofMinutes(2);

  private final Process process;
  private final Pipe pipe;
  private final PlanningTime time;
  private boolean ready;

  PlannerProcess(List<String> command, PlanningTime time) throws IOException {
    this.time = time;
    process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    pipe =
        new Pipe(
            new DataInputStream(process.getInputStream()),
            new DataOutputStream(process.getOutputStream()));
  }

  boolean isAlive() {
    return process.isAlive();
  }

  /** Whether it has warmed up. Only for one that is idle. */
  boolean isWarm() {
    try {
      return isAlive() && (ready || pipe.in().available() > 0);
    } catch (IOException ended) {
      return false;
    }
  }

  /** If no answer comes, the process has ended by the time this returns. */
  PlanAnswer plan(PlannerTask request, Duration limit) {
    try {
      ready = ready || within(START, () -> pipe.receive(Boolean.class));
      return within(
          limit,
          () -> {
            pipe.send(Json.MAPPER.writeValueAsBytes(request));
            return pipe.receive(PlanAnswer.class);
          });
    } catch (StatementException e) {
      LOG.warn("{} of {} ended its planner: {}", request, request.user().name(), e.getMessage());
      return new PlanAnswer.Failed(e.error());
    }
  }

  private <T> T within(Duration limit, Parallel.Call<T> exchange) {
    var call = new FutureTask<>(exchange::run);
    // A pipe would pin a virtual thread's carrier.
    Thread.ofPlatform().daemon().start(call);
    try {
      return time.await(call, limit);
    } catch (TimeoutException | InterruptedException e) {
      var _ = kill();
      throw ErrorName.EXCEEDED_TIME_LIMIT.because("Planning took over " + Durations.format(limit));
    } catch (ExecutionException e) {
      var _ = process.onExit().completeOnTimeout(process, 1, TimeUnit.SECONDS).join();
      throw kill() == OUT_OF_MEMORY_STATUS
          ? ErrorName.EXCEEDED_LOCAL_MEMORY_LIMIT.because(
              "Planning needs more memory than a planner has")
          : ErrorName.GENERIC_INTERNAL_ERROR.because(
              "The statement's planner stopped; see the gateway's log");
    }
  }

  private int kill() {
    return process.destroyForcibly().onExit().join().exitValue();
  }
}
