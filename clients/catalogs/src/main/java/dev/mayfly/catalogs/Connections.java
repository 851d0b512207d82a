package dev.mayfly.catalogs;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.signing.SigV4;
import dev.mayfly.tables.rest.RestCatalog;
import dev.mayfly.tables.rest.SignIn;
import java.net.URI;
import java.time.Instant;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A gateway's clients of the attached catalogs, and the only holder of their secrets. Thread-safe.
 */
public final class Connections {
  private static final String PREFIX = "MAYFLY_CATALOG_";

  private record Connection(CatalogAddress address, RestCatalog client) {}

  private final Map<String, String> settings;
  private final Map<String, Connection> byName = new ConcurrentHashMap<>();

  /** The settings are the gateway's environment. */
  public Connections(Map<String, String> settings) {
    this.settings = Map.copyOf(settings);
  }

  /**
   * A client that the caller does not close.
   *
   * @throws BadInputException if the settings lack the catalog's secret
   */
  public RestCatalog to(CatalogAddress catalog) {
    return byName
        .compute(
            catalog.name(),
            (_, known) ->
                known != null && known.address().equals(catalog)
                    ? known
                    : new Connection(
                        catalog,
                        new RestCatalog(catalog.address(), catalog.warehouse(), signIn(catalog))))
        .client();
  }

  private SignIn signIn(CatalogAddress catalog) {
    String prefix = PREFIX + catalog.name().toUpperCase(Locale.ROOT);
    return switch (catalog.security()) {
      case NONE -> new SignIn.Anonymous();
      case OAUTH2 -> bearer(catalog, prefix + "_TOKEN", prefix + "_CREDENTIAL");
      case SIGV4 -> signer(catalog, prefix);
    };
  }

  private SignIn bearer(CatalogAddress catalog, String ofToken, String ofCredential) {
    String token = settings.get(ofToken);
    String credential = settings.get(ofCredential);
    if (token != null && credential == null) {
      return new SignIn.Token(token, ofToken);
    } else if (credential != null && token == null) {
      return new SignIn.Client(credential, ofCredential, catalog.tokenServer(), catalog.scope());
    }
    throw new BadInputException(
        "To sign in to the catalog %s, each gateway needs either %s or %s."
            .formatted(catalog.name(), ofToken, ofCredential));
  }

  private SignIn.Signer signer(CatalogAddress catalog, String prefix) {
    Credentials keys;
    try {
      keys = Credentials.fromEnvironment(settings, prefix);
    } catch (IllegalArgumentException e) {
      throw new BadInputException(
          "A gateway can't sign for the catalog %s: %s.".formatted(catalog.name(), e.getMessage()));
    }
    return (method, address, body) -> {
      var request =
          new SigV4.Request(
              method,
              address.getRawPath(),
              Objects.requireNonNullElse(address.getRawQuery(), ""),
              Map.of("host", hostOf(address)),
              SigV4.sha256Hex(body));
      Map<String, String> headers =
          new SigV4(keys.current(), Objects.requireNonNull(catalog.region()), catalog.signingName())
              .sign(request, Instant.now());
      headers.remove("host");
      return headers;
    };
  }

  /** The header as the JDK's client writes it. */
  private static String hostOf(URI address) {
    int usual = address.getScheme().equals("https") ? 443 : 80;
    return address.getHost()
        + (address.getPort() < 0 || address.getPort() == usual ? "" : ":" + address.getPort());
  }
}
