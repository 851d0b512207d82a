package dev.mayfly.gateway;

import dev.mayfly.catalogs.Connections;
import dev.mayfly.catalogs.Remotes;
import dev.mayfly.gateway.planning.Pipe;
import dev.mayfly.gateway.planning.PlanAnswer;
import dev.mayfly.gateway.planning.PlannerTask;
import dev.mayfly.gateway.protocol.ErrorName;
import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.gateway.protocol.StatementError;
import dev.mayfly.gateway.session.Interpreter;
import dev.mayfly.gateway.session.PlannerTasks;
import dev.mayfly.gateway.session.Rehearsal;
import dev.mayfly.statements.Statements;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** A planner's process. It ends when its gateway closes the pipe or dies, even in mid-plan. */
public final class PlannerMain {
  private static final long STACK_BYTES = 16 << 20;
  private static final long LEAST_HEAP_TO_REHEARSE = 200 << 20;

  private PlannerMain() {}

  /** The command that starts a planner with this process's JDK and classes. */
  public static List<String> command(int memoryMb, List<URI> schedulers) {
    return Stream.concat(
            Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + memoryMb + "m",
                "-Xms32m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseSerialGC",
                "-XX:-UsePerfData",
                // Most of planning runs once a statement, and would be interpreted for the first
                // 200.
                "-XX:Tier3InvocationThreshold=20",
                "-XX:Tier0InvokeNotifyFreqLog=4",
                // Standard output is the pipe.
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                PlannerMain.class.getName()),
            schedulers.stream().map(URI::toString))
        .toList();
  }

  public static void main(String[] schedulers) throws IOException {

    var pipe =
        new Pipe(
            new DataInputStream(System.in),
            new DataOutputStream(
                new BufferedOutputStream(new FileOutputStream(FileDescriptor.out))));
    System.setOut(System.err);
    Thread.setDefaultUncaughtExceptionHandler(
        (_, failure) -> {
          LoggerFactory.getLogger(PlannerMain.class).error("a planner is stopping", failure);
          Runtime.getRuntime().halt(1);
        });
    Cluster cluster =
        Cluster.connect(Stream.of(schedulers).map(URI::create).toList(), System.getenv());
    ExecutorService thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().stackSize(STACK_BYTES).factory());
    Statements.cacheMetadata(Runtime.getRuntime().maxMemory() / 16);
    Remotes.planWith(new Connections(System.getenv()));
    Interpreter.warmUp();
    try {
      pipe.send(Json.MAPPER.writeValueAsBytes(true));
      if (Runtime.getRuntime().maxMemory() >= LEAST_HEAP_TO_REHEARSE) {
        Thread.ofPlatform().daemon().start(() -> rehearse(cluster, thread));
      }
      while (true) {
        PlannerTask request = pipe.receive(PlannerTask.class);
        thread.execute(
            () -> reply(pipe, PlannerTasks.answer(cluster.actingFor(request.token()), request)));
      }
    } catch (IOException gatewayHasGone) {
      Runtime.getRuntime().halt(0);
    }
  }

  private static void rehearse(Cluster cluster, ExecutorService thread) {
    try {
      Rehearsal.run(thread);
      cluster.probe();
    } catch (IOException | InterruptedException | ExecutionException e) {
      LoggerFactory.getLogger(PlannerMain.class)
          .info("a planner has not warmed up fully: {}", e.toString());
    }
  }

  private static void reply(Pipe pipe, PlanAnswer answer) {
    byte[] message = Json.MAPPER.writeValueAsBytes(answer);
    if (message.length > Pipe.MOST_BYTES) {
      message =
          Json.MAPPER.writeValueAsBytes(
              new PlanAnswer.Failed(
                  new StatementError(
                      ErrorName.PAGE_TOO_LARGE,
                      "An answer about the catalog has at most "
                          + Pipe.MOST_BYTES
                          + " bytes; ask for less")));
    }
    try {
      pipe.send(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
