package dev.mayfly.catalogs;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.IcebergOptions;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How to reach an attached catalog, as its properties say. They have Trino's names, and none holds
 * a secret.
 *
 * @param name the catalog's, which also names its secrets among a gateway's settings
 * @param signingName that of the AWS service for which requests are signed
 */
public record CatalogAddress(
    String name,
    URI address,
    @Nullable String warehouse,
    Security security,
    @Nullable URI tokenServer,
    @Nullable String scope,
    String signingName,
    @Nullable String region) {
  /** How a gateway signs in. */
  public enum Security {
    NONE,
    OAUTH2,
    SIGV4
  }

  private static final String TYPE = "iceberg.catalog.type";
  private static final String ADDRESS = "iceberg.rest-catalog.uri";
  private static final String WAREHOUSE = "iceberg.rest-catalog.warehouse";
  private static final String SECURITY = "iceberg.rest-catalog.security";
  private static final String TOKEN_SERVER = "iceberg.rest-catalog.oauth2.server-uri";
  private static final String SCOPE = "iceberg.rest-catalog.oauth2.scope";
  private static final String SIGNING_NAME = "iceberg.rest-catalog.signing-name";
  private static final String REGION = "s3.region";
  private static final List<String> NAMES =
      List.of(TYPE, ADDRESS, WAREHOUSE, SECURITY, TOKEN_SERVER, SCOPE, SIGNING_NAME, REGION);

  /** Throws {@link BadInputException} for an unknown name or a bad value, and quotes no value. */
  public static CatalogAddress parse(String name, Map<String, String> properties) {
    for (String given : new TreeSet<>(properties.keySet())) {
      require(
          NAMES.contains(given),
          "A catalog has no property \"%s\". It takes prefixes, and in double quotes %s. A secret belongs in the gateways' settings, since statements are stored and shown."
              .formatted(given, String.join(", ", NAMES)));
    }
    require(
        properties.getOrDefault(TYPE, "rest").equalsIgnoreCase("rest"),
        "The property " + TYPE + " can only be rest.");
    require(properties.containsKey(ADDRESS), "A catalog needs the property " + ADDRESS + ".");
    String how = properties.getOrDefault(SECURITY, "NONE").toUpperCase(Locale.ROOT);
    require(
        how.matches("NONE|OAUTH2|SIGV4"),
        "The property " + SECURITY + " can only be NONE, OAUTH2 or SIGV4.");
    Security security = Security.valueOf(how);
    Map.of(TOKEN_SERVER, Security.OAUTH2, SCOPE, Security.OAUTH2, SIGNING_NAME, Security.SIGV4)
        .forEach(
            (property, needed) ->
                require(
                    security == needed || !properties.containsKey(property),
                    "The property %s has no effect unless %s is %s."
                        .formatted(property, SECURITY, needed)));
    String signingName = properties.getOrDefault(SIGNING_NAME, "execute-api");
    require(
        security != Security.SIGV4
            || (signingName.matches("[\\w-]+")
                && properties.getOrDefault(REGION, "").matches("[\\w-]+")),
        "Signing needs a region in %s, and a service's name in %s."
            .formatted(REGION, SIGNING_NAME));
    return new CatalogAddress(
        name,
        url(properties, ADDRESS, security),
        properties.get(WAREHOUSE),
        security,
        properties.containsKey(TOKEN_SERVER) ? url(properties, TOKEN_SERVER, security) : null,
        properties.get(SCOPE),
        signingName,
        properties.get(REGION));
  }

  private static URI url(Map<String, String> properties, String name, Security security) {
    return IcebergOptions.url(
        Objects.requireNonNull(properties.get(name)),
        "The property " + name,
        security != Security.NONE);
  }

  private static void require(boolean holds, String problem) {
    if (!holds) {
      throw new BadInputException(problem);
    }
  }
}
