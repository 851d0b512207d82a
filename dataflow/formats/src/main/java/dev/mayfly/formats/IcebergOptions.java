package dev.mayfly.formats;

import dev.mayfly.api.task.BadInputException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How to find another engine's Iceberg table. No option holds a secret, since statements are stored
 * and shown. docs/reference/other-engines.md describes each.
 *
 * @param catalog a REST catalog, or null if the table's location is a metadata file
 * @param checksUncounted whether to look for lost manifests if a snapshot does not say how many
 *     files it has
 */
public record IcebergOptions(
    @Nullable URI catalog,
    @Nullable String warehouse,
    @Nullable String tokenFile,
    @Nullable String credentialFile,
    @Nullable URI oauthServer,
    @Nullable String scope,
    boolean checksUncounted) {
  private static final List<String> NAMES =
      List.of(
          "format",
          "catalog",
          "warehouse",
          "token_file",
          "credential_file",
          "oauth_server",
          "scope",
          "missing_totals");

  /** Whether these options, whose names are in lower case, are those of an Iceberg table. */
  public static boolean areGiven(Map<String, String> options) {
    return "iceberg".equalsIgnoreCase(options.get("format"));
  }

  /** Throws {@link BadInputException} for an unknown name or a bad value, and quotes no value. */
  public static IcebergOptions parse(Map<String, String> options) {
    for (String name : new TreeSet<>(options.keySet())) {
      String needed =
          switch (name) {
            case "format", "missing_totals" -> name;
            case "oauth_server", "scope" -> "credential_file";
            default -> "catalog";
          };
      if (!NAMES.contains(name)) {
        throw new BadInputException(
            "An Iceberg table has no option %s. Its options are %s. A secret belongs in a file in the bucket, since statements are stored and shown."
                .formatted(name, String.join(", ", NAMES)));
      } else if (!options.containsKey(needed)) {
        throw new BadInputException(
            "The table option %s has no effect without %s.".formatted(name, needed));
      }
    }
    String tokenFile = options.get("token_file");
    String credentialFile = options.get("credential_file");
    if (tokenFile != null && credentialFile != null) {
      throw new BadInputException("Give the table option token_file or credential_file, not both.");
    }
    String missingTotals = options.getOrDefault("missing_totals", "check");
    if (!missingTotals.matches("(?i)check|trust")) {
      throw new BadInputException("The table option missing_totals must be check or trust.");
    }
    boolean sendsSecret = tokenFile != null || credentialFile != null;
    return new IcebergOptions(
        url(options, "catalog", sendsSecret),
        options.get("warehouse"),
        tokenFile,
        credentialFile,
        url(options, "oauth_server", sendsSecret),
        options.get("scope"),
        missingTotals.equalsIgnoreCase("check"));
  }

  private static @Nullable URI url(Map<String, String> options, String name, boolean sendsSecret) {
    String text = options.get(name);
    return text == null ? null : url(text, "The table option " + name, sendsSecret);
  }

  /** Checks the address of a catalog or of its tokens, which a message calls by a name. */
  public static URI url(String text, String name, boolean sendsSecret) {
    String problem =
        "%s must be like https://HOST[:PORT][/PATH], with no user, password or query."
            .formatted(name);
    URI url;
    try {
      url = new URI(text);
    } catch (URISyntaxException quotesTheText) {
      throw new BadInputException(problem);
    }
    if (!text.matches("https?://[^@?#]+") || url.getHost() == null || url.getPort() > 0xffff) {
      throw new BadInputException(problem);
    } else if (sendsSecret
        && url.getScheme().equals("http")
        && !url.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]")) {
      throw new BadInputException(
          "%s needs https, or the secret would cross the network in the clear.".formatted(name));
    }
    return url;
  }
}
