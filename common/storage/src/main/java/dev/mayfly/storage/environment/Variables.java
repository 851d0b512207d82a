package dev.mayfly.storage.environment;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads environment variables. An empty one counts as unset. */
public final class Variables {
  private Variables() {}

  public static @Nullable String first(Map<String, String> environment, String... names) {
    for (String name : names) {
      String value = environment.get(name);
      if (value != null && !value.isEmpty()) {
        return value;
      }
    }
    return null;
  }

  public static String required(Map<String, String> environment, String name) {
    String value = first(environment, name);
    if (value == null) {
      throw new IllegalArgumentException("the environment variable " + name + " is not set");
    }
    return value;
  }
}
