package dev.mayfly.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.storage.http.Tls;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Local files that hold secrets: mode 600 from their first byte, and replaced atomically. */
public final class PrivateFiles {
  private static final String VERSION = "format";
  private static final String CURRENT = "1";
  private static final List<String> TLS_FILES = List.of(Tls.KEYSTORE, Tls.TRUSTSTORE);

  private PrivateFiles() {}

  /** Creates or replaces a file, and its folder if need be. */
  public static void write(Path file, byte[] bytes) throws IOException {
    Path folder = file.toAbsolutePath().resolveSibling("");
    Files.createDirectories(folder);
    Path draft =
        Files.createTempFile(
            folder,
            ".draft",
            "",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      Files.write(draft, bytes, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** Writes a properties file that carries a format version. */
  public static void writeSettings(Path file, Map<String, String> settings) throws IOException {
    Properties properties = new Properties();
    properties.putAll(settings);
    Path folder = file.toAbsolutePath().resolveSibling("");
    for (String store : TLS_FILES) {
      Path path = Path.of(settings.getOrDefault(store, ""));
      if (path.startsWith(folder)) {
        properties.put(store, folder.relativize(path).toString());
      }
    }
    properties.put(VERSION, CURRENT);
    StringWriter text = new StringWriter();
    properties.store(text, null);
    write(file, text.toString().getBytes(UTF_8));
  }

  /**
   * Reads what {@link #writeSettings} or a person wrote, into a map that the caller may change. TLS
   * files are found from the file's own folder, so that the folder can move to another machine.
   */
  public static Map<String, String> readSettings(Path file) throws IOException {
    Properties properties = new Properties();
    try (Reader text = Files.newBufferedReader(file)) {
      properties.load(text);
    }
    Map<String, String> settings = new TreeMap<>();
    for (String name : properties.stringPropertyNames()) {
      settings.put(name, properties.getProperty(name));
    }
    String version = settings.remove(VERSION);
    if (version != null && !version.equals(CURRENT)) {
      throw new IOException(
          "%s has format %s, and this build reads format %s".formatted(file, version, CURRENT));
    }
    for (String store : TLS_FILES) {
      settings.computeIfPresent(
          store, (_, path) -> file.toAbsolutePath().resolveSibling(path).toString());
    }
    return settings;
  }
}
