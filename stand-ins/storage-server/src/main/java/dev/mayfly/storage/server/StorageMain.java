package dev.mayfly.storage.server;

import dev.mayfly.http.LogRotation;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.http.ClearText;
import dev.mayfly.storage.http.Tls;
import dev.mayfly.storage.server.faults.FaultInjector;
import dev.mayfly.storage.server.faults.FaultProfile;
import dev.mayfly.storage.server.faults.S3Limits;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the store until it is killed, which is always safe. */
@Command(
    name = "mayfly storage",
    description = {
      "Serves a subset of S3 from one folder.",
      "Needs MAYFLY_STORAGE_ACCESS_KEY and MAYFLY_STORAGE_SECRET_KEY. Creates the bucket"
          + " MAYFLY_STORAGE_BUCKET if that is set, and serves TLS if MAYFLY_TLS_KEYSTORE is."
    })
public final class StorageMain implements Callable<Integer> {
  @Option(names = "--dir", required = true, description = "The folder that holds the data.")
  private Path folder;

  @Option(names = "--bind", defaultValue = "127.0.0.1", description = "Default: ${DEFAULT-VALUE}.")
  private String bind;

  @Option(
      names = "--port",
      defaultValue = "9000",
      description = "0 for any. Default: ${DEFAULT-VALUE}.")
  private int port;

  @Option(names = "--profile", paramLabel = "FILE", description = "Faults to inject, as JSON.")
  private @Nullable Path profile;

  @Option(names = "--aws", description = "Have Amazon S3's latency, speed and request rates.")
  private boolean aws;

  @Option(
      names = "--connection-mib",
      defaultValue = S3Limits.CONNECTION_MIB,
      description =
          "With --aws, the MiB/s that one connection reads, or 0 for no limit. Default:"
              + " ${DEFAULT-VALUE}.")
  private double connectionMib;

  @Option(names = "--seed", description = "Seeds the faults. Default: 0.")
  private long seed;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  public static void main(String[] arguments) {
    LogRotation.start();
    int status = new CommandLine(new StorageMain()).execute(arguments);
    if (status != 0) {
      System.exit(status);
    }
  }

  @Override
  public Integer call() {
    Map<String, String> environment = System.getenv();
    try {
      ClearText.refuseOn(bind, environment);
      StorageServer server =
          StorageServer.start(
              folder,
              Credentials.fromEnvironment(environment, StorageSettings.PREFIX),
              StorageServer.options(bind, port)
                  .withTls(Tls.fromEnvironment(environment).serverContext()),
              new FaultInjector(
                  profile == null ? FaultProfile.NONE : FaultProfile.read(profile),
                  aws ? new S3Limits(1, connectionMib) : null,
                  seed));
      String bucket = environment.getOrDefault(StorageSettings.PREFIX + "_BUCKET", "");
      if (!bucket.isEmpty()) {
        server.createBucket(bucket);
      }
      System.out.println("ready " + server.uri());
      return 0;
    } catch (IOException | IllegalArgumentException e) {
      // The message of a file system error is often just the path.
      System.err.println(
          e instanceof FileSystemException ? "cannot use " + folder + ": " + e : e.getMessage());
      return 1;
    }
  }
}
