package dev.mayfly.client.submit;

import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A Java job's part of {@link Resumption#origin}. */
public record ClassOrigin(Path jar, String className, List<String> arguments) {
  /** Under this name, the origin of a job with a JAR has that file's SHA-256. */
  static final String JAR_HASH = "jar hash";

  private static final String JAR = "jar";
  private static final String CLASS = "class";
  private static final String ARGUMENT = "argument ";

  Map<String, String> toMap() {
    Map<String, String> origin =
        new HashMap<>(Map.of(JAR, jar.toAbsolutePath().toString(), CLASS, className));
    for (int index = 0; index < arguments.size(); index++) {
      origin.put(ARGUMENT + index, arguments.get(index));
    }
    return origin;
  }

  /**
   * Reads it, if the origin is a Java job's.
   *
   * @param moved where the JAR is now, or null if it is where it was
   * @throws BadInputException unless that is the very JAR that the job had
   */
  public static Optional<ClassOrigin> in(Map<String, String> origin, @Nullable Path moved)
      throws IOException {
    String className = origin.get(CLASS);
    if (className == null) {
      return Optional.empty();
    }
    Path jar = moved == null ? Path.of(origin.getOrDefault(JAR, "")) : moved;
    if (!Files.isRegularFile(jar)
        || !Parts.sha256(Files.readAllBytes(jar)).equals(origin.get(JAR_HASH))) {
      throw new BadInputException(
          jar
              + " is missing or is not the JAR that the job had; give that one with --jar, or"
              + " submit the job anew");
    }
    List<String> arguments = new ArrayList<>();
    for (String next; (next = origin.get(ARGUMENT + arguments.size())) != null; ) {
      arguments.add(next);
    }
    return Optional.of(new ClassOrigin(jar, className, arguments));
  }
}
