package dev.mayfly.benchmarks.storm;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.worker.runner.Console;
import dev.mayfly.worker.session.Worker;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;

/**
 * A program in the worker's place, which sets a worker up and reads one object. It does not dial,
 * load job code or check a checksum. Its invocation is {@code "KEY LENGTH"}.
 *
 * <p>It runs from the worker's start-up cache, which does not hold it. So it has no lambda and no
 * {@code +} of strings, for which the JVM would generate classes and raise the floor.
 */
final class BareFetch {
  private BareFetch() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    String api = "http://".concat(System.getenv("AWS_LAMBDA_RUNTIME_API"));
    URI next = URI.create(api.concat("/2018-06-01/runtime/invocation/next"));
    RemoteStore store = Stores.open(StorageSettings.fromEnvironment(System.getenv()));
    Console console = new Console(new FileOutputStream(FileDescriptor.out));
    try (Worker _ = new Worker(System.getenv(), store, console);
        InputStream invocation = next.toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      String[] words = new String(invocation.readAllBytes(), UTF_8).replace("\"", "").split(" ", 2);
      int length = Integer.parseInt(words[1]);
      console.announce("attempt-start floor 0 0 0");
      try (InputStream in = store.read(words[0], 0, length, null)) {
        in.readNBytes(new byte[length], 0, length);
      }
      console.announce("attempt-running 0");
      Thread.sleep(Long.MAX_VALUE);
    }
  }
}
