package dev.mayfly.platform.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.platform.link.ToHost;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Spawns worker processes, several at a time, each with its own folder and environment. */
final class Launcher {
  private static final Logger LOG = LoggerFactory.getLogger(Launcher.class);

  /**
   * The kernel then kills the worker when its parent dies, however it dies, even if it is frozen.
   */
  static final List<String> DIE_WITH_PARENT = List.of("setpriv", "--pdeathsig", "KILL", "--");

  private static final String STORAGE_PREFIX = "MAYFLY_STORAGE_";
  private static final String TRUSTSTORE = "MAYFLY_TLS_TRUSTSTORE";
  private static final Set<String> PASSED_ON =
      Set.of("PATH", TRUSTSTORE, "MAYFLY_TLS_PASSWORD", "MAYFLY_DIAL_TLS");

  /** To the kernel the parent is the spawning thread, so these threads must never end. */
  private final ExecutorService spawners =
      Executors.newFixedThreadPool(
          Math.max(4, Runtime.getRuntime().availableProcessors()),
          Thread.ofPlatform().name("spawner-", 1).daemon().factory());

  private final HostSettings settings;
  private final Path folders;
  private final @Nullable PrivateTmp privateTmp;

  Launcher(HostSettings settings) throws IOException {
    this.settings = settings;
    folders = settings.folder().toAbsolutePath().resolve("sandboxes");
    requireSetpriv();
    delete(folders);
    Files.createDirectories(folders);
    privateTmp = findPrivateTmp();
  }

  private @Nullable PrivateTmp findPrivateTmp() throws IOException {
    Path layers = layersOf("trial");
    String problem = "";
    for (PrivateTmp way : PrivateTmp.ways(folders, Path.of("/proc/self/mounts"))) {
      ProcessBuilder builder =
          new ProcessBuilder("true").directory(folders.toFile()).redirectErrorStream(true);
      try {
        way.cover(builder, layers);
        Process trial = builder.start();
        problem = new String(trial.getInputStream().readAllBytes(), UTF_8).strip();
        if (trial.onExit().join().exitValue() == 0) {
          return way;
        }
      } catch (IOException e) {
        problem = e.toString();
      } finally {
        delete(layers);
      }
    }
    LOG.warn("Sandboxes share this machine's /tmp, since it allows no private mount: {}", problem);
    return null;
  }

  private Path layersOf(String folderName) {
    return folders.resolve(folderName + ".tmp");
  }

  private static void requireSetpriv() throws IOException {
    String advice = "a host needs Linux and setpriv from util-linux 2.33 or later";
    List<String> probe = Stream.concat(DIE_WITH_PARENT.stream(), Stream.of("true")).toList();
    int status;
    try {
      status = new ProcessBuilder(probe).start().onExit().join().exitValue();
    } catch (IOException e) {
      throw new IOException(advice, e);
    }
    if (status != 0) {
      throw new IOException(advice);
    }
  }

  /** {@code addresses} are the variables that name the sandbox's Runtime API and relays. */
  CompletableFuture<WorkerProcess> launch(
      String folderName, ToHost.Invoke invoke, Map<String, String> addresses) {
    Path folder = folders.resolve(folderName);
    List<String> command = new ArrayList<>(DIE_WITH_PARENT);
    String memory = String.valueOf(invoke.spec().memoryMb());
    for (String word : settings.programs().commandOf(invoke.spec().alias())) {
      command.add(word.replace("{memory}", memory).replace("{tmp}", folder.toString()));
    }
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectInput(new File("/dev/null"));
    builder.environment().clear();
    builder.environment().putAll(environment(invoke, folder));
    builder.environment().putAll(addresses);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            Files.createDirectories(folder);
            if (privateTmp != null) {
              privateTmp.cover(builder, layersOf(folderName));
            }
            return new WorkerProcess(builder.start());
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        spawners);
  }

  /** The size of a sandbox's files, without those that vanish while they are counted. */
  long bytesIn(String folderName) {
    return bytesIn(folders.resolve(folderName).toFile())
        + bytesIn(PrivateTmp.changesIn(layersOf(folderName)).toFile());
  }

  private static long bytesIn(File file) {
    File[] children = Files.isSymbolicLink(file.toPath()) ? new File[0] : file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(Launcher::bytesIn).sum();
  }

  void deleteFolder(String folderName) {
    Thread.startVirtualThread(
        () -> {
          delete(folders.resolve(folderName));
          delete(layersOf(folderName));
        });
  }

  private Map<String, String> environment(ToHost.Invoke invoke, Path folder) {
    Map<String, String> variables = new HashMap<>(settings.environment());
    variables
        .keySet()
        .removeIf(name -> !name.startsWith(STORAGE_PREFIX) && !PASSED_ON.contains(name));
    // The worker starts in its own folder.
    variables.computeIfPresent(
        TRUSTSTORE, (_, file) -> file.isEmpty() ? file : Path.of(file).toAbsolutePath().toString());
    String region = variables.getOrDefault("MAYFLY_STORAGE_REGION", RuntimeApi.REGION);
    variables.put("MAYFLY_HOST", settings.name());
    variables.put("TMPDIR", folder.toString());
    variables.put("LANG", "C.UTF-8");
    variables.put("TZ", ":UTC");
    variables.put("AWS_REGION", region);
    variables.put("AWS_DEFAULT_REGION", region);
    variables.put("AWS_EC2_METADATA_DISABLED", "true");
    variables.put("AWS_LAMBDA_FUNCTION_NAME", invoke.function());
    variables.put("AWS_LAMBDA_FUNCTION_VERSION", "$LATEST");
    variables.put("AWS_LAMBDA_FUNCTION_MEMORY_SIZE", String.valueOf(invoke.spec().memoryMb()));
    variables.put("AWS_LAMBDA_INITIALIZATION_TYPE", "on-demand");
    variables.put("AWS_LAMBDA_LOG_GROUP_NAME", "/aws/lambda/" + invoke.function());
    variables.put("AWS_LAMBDA_LOG_STREAM_NAME", invoke.sandbox());
    variables.put("LAMBDA_TASK_ROOT", folder.toString());
    variables.put("LAMBDA_RUNTIME_DIR", folder.toString());
    return variables;
  }

  private static void delete(Path path) {
    try {
      if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
        // An overlay leaves a folder that its owner may not read.
        Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
        try (Stream<Path> children = Files.list(path)) {
          children.toList().forEach(Launcher::delete);
        }
      }
      Files.deleteIfExists(path);
    } catch (IOException | UncheckedIOException e) {
      LOG.warn("Can't delete {}: {}", path, e.toString());
    }
  }
}
