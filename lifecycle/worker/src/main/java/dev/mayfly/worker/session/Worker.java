package dev.mayfly.worker.session;

import com.google.protobuf.ByteString;
import dev.mayfly.protocol.Invocation;
import dev.mayfly.protocol.WorkerIds;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.worker.account.Processor;
import dev.mayfly.worker.lease.Identity;
import dev.mayfly.worker.runner.Console;
import dev.mayfly.worker.runner.TaskThread;
import dev.mayfly.worker.task.Sandbox;
import dev.mayfly.worker.tls.BoringTls;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Random;

/** A warm sandbox, which serves one invocation after another. */
public final class Worker implements AutoCloseable {
  private final SecureRandom secrets = new SecureRandom();
  private final Processor processor = new Processor();
  private final Route route;
  private final Sandbox sandbox;
  private final Console console;
  private final String host;
  private final int memoryMb;
  private final TaskThread taskThread;

  /** The job whose own code has run in this process, or empty. */
  private String dedicatedTo = "";

  /** When the process was started, until its first invocation has been charged with that. */
  private long coldSinceMs = Long.MAX_VALUE;

  /** Sets up a worker from the variables that docs/internals/worker.md lists. */
  public Worker(Map<String, String> environment, ObjectStore store, Console console)
      throws IOException {
    this.console = console;
    route = Route.fromEnvironment(environment);
    // Lambda does not say which machine a sandbox is on, so there each counts as its own host.
    host =
        environment.getOrDefault(
            "MAYFLY_HOST", environment.getOrDefault("AWS_LAMBDA_LOG_STREAM_NAME", ""));
    memoryMb =
        Integer.parseInt(environment.getOrDefault("AWS_LAMBDA_FUNCTION_MEMORY_SIZE", "2048"));
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
    sandbox =
        new Sandbox(
            store, Worker.class.getClassLoader(), scratch, Runtime.getRuntime().maxMemory());
    taskThread = new TaskThread();
  }

  /**
   * Sets up the one worker of this process, which takes over its standard streams.
   *
   * @param beforeOwnCode prepares the process for a job's own code
   */
  public static Worker ofProcess(Map<String, String> environment, Runnable beforeOwnCode)
      throws IOException {
    Console console = new Console(new FileOutputStream(FileDescriptor.out));
    Worker worker = new Worker(environment, storeOf(environment), console);
    worker.coldSinceMs = processStartMs();
    worker.sandbox.beforeOwnCode(beforeOwnCode);
    console.takeOverSystemStreams();
    return worker;
  }

  /** Has the task thread do something between steps. Call it before the first invocation. */
  public void betweenSteps(Runnable work) {
    sandbox.betweenSteps(work);
  }

  /** The bucket, as a worker's process reaches it. */
  public static ObjectStore storeOf(Map<String, String> environment) {
    StorageSettings settings = StorageSettings.fromEnvironment(environment);
    return Stores.open(
        settings.withTls(settings.tls().by(BoringTls.LIBRARY)),
        RetryLimits.DEFAULT.repeatingLate());
  }

  /** The JDK's own figure can be a second early, since it rounds the time of the machine's boot. */
  private static long processStartMs() throws IOException {
    long nowMs = System.currentTimeMillis();
    // Both are in hundredths of a second since the boot. The start is the 20th field after the
    // name.
    String uptime = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0].replace(".", "");
    String stat = Files.readString(Path.of("/proc/self/stat"));
    String start = stat.substring(stat.lastIndexOf(')') + 2).split(" ", 21)[19];
    return nowMs - 10 * (Long.parseLong(uptime) - Long.parseLong(start));
  }

  /**
   * Dials back and works until there is a reason to stop. The calling thread keeps the time.
   *
   * @param lifetime how long from now the platform will kill the process
   */
  public InvocationEnd serve(Invocation invocation, Duration lifetime) throws InterruptedException {
    long began = System.nanoTime();
    long startedAtMs = Math.min(coldSinceMs, System.currentTimeMillis());
    coldSinceMs = Long.MAX_VALUE;
    byte[] secret = new byte[WorkerIds.SECRET_BYTES];
    secrets.nextBytes(secret);
    Identity identity =
        new Identity(invocation, ByteString.copyFrom(secret), host, memoryMb, startedAtMs);
    Session.Equipment equipment =
        new Session.Equipment(route, sandbox, taskThread, console, processor);
    Session session =
        new Session(
            identity, began, lifetime, new Random(secrets.nextLong()), equipment, dedicatedTo);
    InvocationEnd end = session.run();
    dedicatedTo = session.dedicatedTo();
    return end;
  }

  @Override
  public void close() {
    taskThread.close();
    sandbox.close();
    processor.close();
  }
}
