package dev.mayfly.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.protocol.Invocation;
import dev.mayfly.storage.MemoryStore;
import dev.mayfly.worker.training.Grants;
import dev.mayfly.worker.training.LoopbackBucket;
import dev.mayfly.worker.training.LoopbackRuntimeApi;
import dev.mayfly.worker.training.LoopbackScheduler;
import dev.mayfly.worker.training.LoopbackScheduler.Peer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A real worker process, with everything that it talks to on loopback. */
final class Stand implements AutoCloseable {
  static final Path TARGET = Path.of("target").toAbsolutePath();

  /** The worker hangs up if the test leaves a heartbeat unanswered for one and a half of these. */
  static final Duration HEARTBEAT = Duration.ofSeconds(3);

  final MemoryStore store = new MemoryStore();
  final Grants grants = new Grants(store, "job");
  final LoopbackRuntimeApi api = new LoopbackRuntimeApi();
  final LoopbackScheduler scheduler = new LoopbackScheduler();
  final Process process;
  private final LoopbackBucket bucket = new LoopbackBucket(store);
  private final Path printed;

  Stand(Path scratch, Map<String, String> environment, String... javaArguments) throws IOException {
    this(scratch, environment, java(scratch, javaArguments));
  }

  Stand(Path scratch, Map<String, String> environment, List<String> command) throws IOException {
    printed = scratch.resolve("printed");
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(printed.toFile());
    builder.environment().clear();
    builder.environment().putAll(bucket.settings().toEnvironment());
    builder.environment().put("AWS_LAMBDA_RUNTIME_API", api.address());
    builder.environment().put("TMPDIR", scratch.toString());
    builder.environment().putAll(environment);
    process = builder.start();
  }

  private static List<String> java(Path scratch, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-Djava.io.tmpdir=" + scratch);
    command.addAll(List.of(arguments));
    return command;
  }

  /** Has a job's own code report one of the JVM's options, and the temporary files. */
  String describe(Peer peer, String option) throws IOException {
    peer.grant(
        grants.of(Tasks.describesItsJvm(option), 0, 1).setJar(grants.stored(JobJar.bytes())));
    return new String(store.get(peer.commit().getCheckpoint().getSegments(0).getKey()), UTF_8);
  }

  /** Invokes the worker, and welcomes it when it dials. */
  Peer invoke(Duration lifetime) throws IOException {
    api.invoke(new Invocation("ticket", List.of(scheduler.address())).toJson(), lifetime);
    return scheduler.welcome(HEARTBEAT);
  }

  List<String> printed() throws IOException {
    return Files.readAllLines(printed);
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    api.close();
    scheduler.close();
    bucket.close();
  }
}
