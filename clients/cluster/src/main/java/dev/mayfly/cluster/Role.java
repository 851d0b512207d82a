package dev.mayfly.cluster;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The kinds of process in a cluster. */
public enum Role {
  STORAGE("storage-server", List.of("MAYFLY_STORAGE_")),
  PLATFORM("platform", List.of("MAYFLY_PLATFORM_")),
  HOST("platform", List.of("MAYFLY_PLATFORM_", "MAYFLY_STORAGE_")),
  GATEWAY("gateway", List.of("MAYFLY_GATEWAY_", "MAYFLY_STORAGE_", "MAYFLY_CATALOG_")),
  SCHEDULER("scheduler", List.of("MAYFLY_(?!CATALOG_)"));

  private final String module;
  private final String secrets;

  Role(String module, List<String> secretPrefixes) {
    this.module = module;
    this.secrets = "(MAYFLY_TLS_|" + String.join("|", secretPrefixes) + ").*";
  }

  /** Reads a role as command lines spell it. */
  public static Role named(String name) {
    return Arrays.stream(values())
        .filter(role -> role.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "'" + name + "' is none of the roles " + List.of(values())));
  }

  /** The module whose JAR runs it. */
  String module() {
    return module;
  }

  /** Whether it has any use for a secret. Hosts run job code, so they get no more than that. */
  public boolean needs(String variable) {
    return variable.matches(secrets);
  }

  /** As command lines spell it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
