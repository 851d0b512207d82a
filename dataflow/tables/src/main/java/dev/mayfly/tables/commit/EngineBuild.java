package dev.mayfly.tables.commit;

import dev.mayfly.api.plan.Plan;
import dev.mayfly.formats.FileSource;
import dev.mayfly.operators.planner.estimates.Costs;
import java.io.IOException;
import java.net.URI;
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
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Tells two builds of one release apart, by the classes that compute a materialized view's parts.
 */
public final class EngineBuild {
  private static final List<Class<?>> ONE_OF_EACH_MODULE =
      List.of(Plan.class, FileSource.class, Costs.class, EngineBuild.class);

  private static final String UNKNOWN = UUID.randomUUID().toString();

  private EngineBuild() {}

  /** That of this process. One whose classes are in no file is a build of its own. */
  public static String name() throws IOException {
    List<Path> places = new ArrayList<>();
    for (Class<?> each : ONE_OF_EACH_MODULE) {
      String location = String.valueOf(each.getProtectionDomain().getCodeSource().getLocation());
      if (!location.startsWith("file:")) {
        return UNKNOWN;
      }
      places.add(Path.of(URI.create(location)));
    }
    return digestOf(places);
  }

  /**
   * Names all the code behind some parts: a planner's, and that of this process as their worker.
   */
  public static String after(String planner) throws IOException {
    return planner + " run by " + name();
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
    byte[] digest = DigestUtils.sha256(checksums.toString());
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
