package dev.mayfly.statements.plan;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.formats.FileSource;
import dev.mayfly.operators.planner.Costs;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.Release;
import dev.mayfly.tables.Table;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipFile;

/**
 * Tells two builds of one release apart, by the classes that compute a materialized view's parts.
 */
final class EngineBuild {
  private static final List<Class<?>> ONE_OF_EACH_MODULE =
      List.of(Plan.class, FileSource.class, Costs.class, Table.class);

  private static final String UNKNOWN = UUID.randomUUID().toString();

  private EngineBuild() {}

  /** The release and its build. A process whose classes are in no file is a build of its own. */
  static String name() throws IOException {
    List<Path> places = new ArrayList<>();
    for (Class<?> each : ONE_OF_EACH_MODULE) {
      String location = String.valueOf(each.getProtectionDomain().getCodeSource().getLocation());
      if (!location.startsWith("file:")) {
        return Release.CURRENT + " " + UNKNOWN;
      }
      places.add(Path.of(URI.create(location)));
    }
    return Release.CURRENT + " " + digestOf(places);
  }

  /** A JAR lists its entries' checksums, so no class is read from it. */
  static String digestOf(List<Path> jarsOrFolders) throws IOException {
    Map<String, Long> checksums = new TreeMap<>();
    for (Path place : jarsOrFolders) {
      if (Files.isDirectory(place)) {
        addFolder(place, checksums);
      } else {
        try (ZipFile jar = new ZipFile(place.toFile())) {
          jar.stream().forEach(entry -> checksums.put(entry.getName(), entry.getCrc()));
        }
      }
    }
    checksums
        .keySet()
        .removeIf(name -> !name.startsWith("dev/mayfly/") || !name.endsWith(".class"));
    byte[] digest = Hashes.sha256().digest(checksums.toString().getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().formatHex(digest, 0, 8);
  }

  private static void addFolder(Path folder, Map<String, Long> checksums) throws IOException {
    try (Stream<Path> tree = Files.walk(folder)) {
      for (Path file : tree.filter(Files::isRegularFile).toList()) {
        CRC32 checksum = new CRC32();
        checksum.update(Files.readAllBytes(file));
        checksums.put(folder.relativize(file).toString(), checksum.getValue());
      }
    }
  }
}
