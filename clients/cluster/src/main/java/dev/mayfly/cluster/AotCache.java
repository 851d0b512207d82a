package dev.mayfly.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.mayfly.protocol.Hashes;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The JVM's ahead-of-time cache for a program, kept beside its JAR. The JVM may run the classes of
 * a stale cache, so each is named after all that it depends on.
 */
public final class AotCache {
  /** A file lock keeps out other processes, but throws at a second thread of this one. */
  private static final Map<Path, Object> TRAINERS = new ConcurrentHashMap<>();

  private AotCache() {}

  /**
   * Returns the cache, after one process of all that ask has trained it. There is none in a
   * read-only installation, where the program just starts slower.
   *
   * @param name tells the caches of one JAR apart, and starts the file's name
   */
  public static Optional<Path> ensure(List<String> jvm, Path jar, String name, String training)
      throws IOException {
    Path cache = path(jvm, jar, name);
    if (isDue(cache)) {
      synchronized (TRAINERS.computeIfAbsent(jar.resolveSibling(name), _ -> new Object())) {
        train(jvm, jar, name, training, cache);
      }
    }
    return Optional.of(cache).filter(Files::exists);
  }

  /**
   * Where the cache is, or will be once it is trained. A JVM that does not find it starts slower.
   */
  static Optional<Path> expected(List<String> jvm, Path jar, String name) throws IOException {
    return Optional.of(path(jvm, jar, name)).filter(cache -> isDue(cache) || Files.exists(cache));
  }

  /** Whether {@link #ensure} would have to train the cache, which takes several seconds. */
  public static boolean isDue(List<String> jvm, Path jar, String name) throws IOException {
    return isDue(path(jvm, jar, name));
  }

  private static boolean isDue(Path cache) {
    return !Files.exists(cache) && Files.isWritable(cache.resolveSibling(""));
  }

  private static Path path(List<String> jvm, Path jar, String name) throws IOException {
    return jar.resolveSibling(
        name + "-" + Installation.VERSION + "-" + fingerprint(jvm, jar) + ".aot");
  }

  private static void train(List<String> jvm, Path jar, String name, String training, Path cache)
      throws IOException {
    try (FileChannel file = FileChannel.open(jar.resolveSibling(name + ".lock"), CREATE, WRITE);
        FileLock _ = file.lock()) {
      if (Files.exists(cache)) {
        return;
      }
      try (DirectoryStream<Path> stale =
          Files.newDirectoryStream(jar.resolveSibling(""), name + "-*.aot*")) {
        for (Path old : stale) {
          Files.delete(old);
        }
      }
      describeJars(jar, cache.resolveSibling(cache.getFileName() + ".jars"));
      Path draft = jar.resolveSibling(name + ".draft");
      Path recording = jar.resolveSibling(name + ".recording");
      List<String> program =
          List.of("-XX:AOTConfiguration=" + recording, "-jar", jar + "", training);
      // A collection that unloads a class also drops every class not yet linked from the recording.
      // If the JVM itself needs one of those, JDK 25 crashes in the next step.
      run(jvm, List.of("-XX:AOTMode=record", "-XX:-ClassUnloading"), program);
      // Before JDK 25.0.5, cached machine code is used on processors that can't run it.
      run(
          jvm,
          List.of(
              "-XX:AOTMode=create",
              "-XX:AOTCache=" + draft,
              "-XX:+UnlockDiagnosticVMOptions",
              "-XX:-AOTAdapterCaching"),
          program);
      Files.delete(recording);
      Files.move(draft, cache, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private static void run(List<String> jvm, List<String> mode, List<String> program)
      throws IOException {
    Tools.run(Stream.of(jvm, mode, program).flatMap(List::stream).toList(), Map.of());
  }

  /** The script can't afford the fingerprint, so it compares these lines with those of stat. */
  private static void describeJars(Path jar, Path description) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : withLibraries(jar)) {
      long second = Files.getLastModifiedTime(file).toInstant().getEpochSecond();
      lines.add(jar.resolveSibling("").relativize(file) + " " + Files.size(file) + " " + second);
    }
    Files.write(description, lines);
  }

  private static List<Path> withLibraries(Path jar) throws IOException {
    try (Stream<Path> libraries = Files.list(jar.resolveSibling("lib"))) {
      return Stream.concat(Stream.of(jar), libraries.sorted()).toList();
    }
  }

  private static String fingerprint(List<String> jvm, Path jar) throws IOException {
    MessageDigest digest = Hashes.sha256();
    digest.update((jvm + " " + Runtime.version()).getBytes(UTF_8));
    for (Path file : withLibraries(jar)) {
      digest.update(
          (file + " " + Files.size(file) + " " + Files.getLastModifiedTime(file)).getBytes(UTF_8));
    }
    return HexFormat.of().formatHex(digest.digest(), 0, 8);
  }
}
