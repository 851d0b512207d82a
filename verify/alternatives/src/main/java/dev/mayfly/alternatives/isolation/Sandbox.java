package dev.mayfly.alternatives.isolation;

import dev.mayfly.worker.training.LoopbackRuntimeApi;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A process that takes invocations from a Runtime API of its own. */
record Sandbox(LoopbackRuntimeApi api, Process process) implements AutoCloseable {
  static Sandbox start(List<String> command, Map<String, String> environment) throws IOException {
    LoopbackRuntimeApi api = new LoopbackRuntimeApi();
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().clear();
    builder.environment().putAll(environment);
    builder.environment().put("AWS_LAMBDA_RUNTIME_API", api.address());
    return new Sandbox(api, builder.start());
  }

  /** The resident memory of the process and its children. */
  long residentMib() throws IOException {
    long pages = 0;
    for (ProcessHandle each : family()) {
      pages +=
          Long.parseLong(
              Files.readString(Path.of("/proc/" + each.pid() + "/statm")).split(" ", -1)[1]);
    }
    return pages >> 8;
  }

  /** The CPU time of the child, or of the process if it has none. */
  Duration newestCpuTime() {
    return family().getLast().info().totalCpuDuration().orElseThrow();
  }

  private List<ProcessHandle> family() {
    return Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
  }

  @Override
  public void close() {
    family().forEach(ProcessHandle::destroyForcibly);
    api.close();
  }
}
