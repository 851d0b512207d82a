package dev.mayfly.gateway.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.client.RefusedException;
import dev.mayfly.gateway.flow.User;
import dev.mayfly.gateway.protocol.Json;
import dev.mayfly.http.Exchange;
import dev.mayfly.http.Response;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.StorageSettings;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The routes under {@code /iceberg}. The scheduler judges each as the user's own question about the
 * catalog. Each call blocks its caller.
 */
public final class IcebergCatalog {
  private static final String ROOT = "/iceberg/v1/";
  private static final Pattern NAMES =
      Pattern.compile("namespaces/(?<schema>[^/]+)(?<tables>/tables(?:/(?<table>[^/]+))?)?");

  /** A client that reads this list refuses any other call by itself, and asks for no views. */
  private static final List<String> ENDPOINTS =
      List.of(
          "GET /v1/{prefix}/namespaces",
          "GET /v1/{prefix}/namespaces/{namespace}",
          "HEAD /v1/{prefix}/namespaces/{namespace}",
          "GET /v1/{prefix}/namespaces/{namespace}/tables",
          "GET /v1/{prefix}/namespaces/{namespace}/tables/{table}",
          "HEAD /v1/{prefix}/namespaces/{namespace}/tables/{table}");

  private final Heads heads;
  private final Map<String, String> whereFilesAre;

  public IcebergCatalog(ObjectStore store, StorageSettings settings) {
    this.heads = new Heads(store, settings.bucket());
    this.whereFilesAre =
        Map.of(
            "s3.endpoint", settings.endpoints().getFirst().toString(),
            "s3.path-style-access", "true",
            "s3.region", settings.region(),
            "client.region", settings.region());
  }

  public static boolean serves(Exchange exchange) {
    return exchange.rawPath().startsWith(ROOT);
  }

  public Response answer(User user, Exchange exchange) throws IOException, InterruptedException {
    String path = exchange.rawPath().substring(ROOT.length());
    try {
      if (exchange.method().matches("GET|HEAD")) {
        return read(user, path, exchange);
      } else if (exchange.method().equals("POST")
          && path.matches("namespaces/[^/]+/tables/[^/]+/metrics")) {
        // Older clients report each scan, whatever the list of endpoints says.
        return Response.empty(204);
      }
      throw RestError.forbidden(
          "Mayfly's Iceberg catalog is read-only, so it refuses %s. Use SQL in Mayfly"
              .formatted(nameOfWrite(exchange.method(), path)));
    } catch (RestError e) {
      return e.toResponse();
    }
  }

  private static String nameOfWrite(String method, String path) {
    String shape =
        path.replaceFirst("^namespaces/[^/]+", "N")
            .replaceFirst("^(N/(tables|views))/[^/]+", "$1/T");
    return switch (method + " " + shape) {
      case "POST namespaces" -> "to create a namespace";
      case "DELETE N" -> "to drop a namespace";
      case "POST N/properties" -> "to change a namespace";
      case "POST N/tables" -> "to create a table";
      case "POST N/register" -> "to register a table";
      case "POST N/tables/T", "POST transactions/commit" -> "to commit to a table";
      case "DELETE N/tables/T" -> "to drop a table";
      case "POST tables/rename" -> "to rename a table";
      case "POST N/views", "POST N/views/T", "DELETE N/views/T", "POST views/rename" ->
          "to change views";
      default -> method + " " + ROOT + path;
    };
  }

  private Response read(User user, String path, Exchange exchange)
      throws IOException, InterruptedException {
    if (path.equals("config")) {
      return json(
          Map.of(
              "defaults",
              user.signedIn().trusted() ? whereFilesAre : Map.of(),
              "overrides",
              Map.of(),
              "endpoints",
              ENDPOINTS));
    } else if (path.equals("namespaces")) {
      return namespaces(user, Objects.requireNonNullElse(exchange.query("parent"), ""));
    }
    Matcher names = NAMES.matcher(path);
    if (!names.matches()) {
      throw new RestError(404, "NotFoundException", "This catalog has only namespaces and tables");
    }
    String schema = decode(names.group("schema"));
    boolean asksIfExists = exchange.method().equals("HEAD");
    if (names.group("table") != null) {
      var table = new EntryName(schema, decode(names.group("table")));
      if (!asksIfExists) {
        return load(user, table);
      }
      requireVisible(user, table);
      return Response.empty(204);
    }
    requireSchema(user, schema);
    if (asksIfExists) {
      return Response.empty(204);
    }
    return names.group("tables") == null
        ? json(Map.of("namespace", List.of(schema), "properties", Map.of()))
        : tables(user, schema);
  }

  private static Response namespaces(User user, String parent) throws IOException {
    if (!parent.isEmpty()) {
      requireSchema(user, parent.toLowerCase(Locale.ROOT));
      return json(Map.of("namespaces", List.of()));
    }
    return json(
        Map.of(
            "namespaces",
            entries(user, CatalogRequest.SCHEMAS)
                .filter(entry -> entry.kind() == EntryKind.SCHEMA)
                .map(entry -> List.of(entry.name().schema()))
                .toList()));
  }

  private static Response tables(User user, String schema) throws IOException {
    return json(
        Map.of(
            "identifiers",
            entries(user, CatalogRequest.inSchema(schema))
                .filter(entry -> entry.kind().hasRows())
                .map(entry -> Map.of("namespace", List.of(schema), "name", entry.name().name()))
                .toList()));
  }

  /** A head tells of the rows, such as how many there are, so it takes the right to read them. */
  private Response load(User user, EntryName name) throws IOException, InterruptedException {
    CatalogRequest request = CatalogRequest.selecting(List.of(name), List.of(name));
    try {
      return heads.loadCurrent(
          user.name(),
          user.signedIn().trusted(),
          () -> Objects.requireNonNull(find(user, request).head()));
    } catch (RefusedException e) {
      requireDenial(e);
      requireVisible(user, name);
      throw RestError.forbidden(String.valueOf(e.getMessage()));
    }
  }

  private static void requireVisible(User user, EntryName table) throws IOException {
    try {
      var _ = find(user, CatalogRequest.named(List.of(table)));
    } catch (RefusedException e) {
      requireDenial(e);
      throw noSuchTable(table);
    }
  }

  private static void requireDenial(RefusedException refused) throws RefusedException {
    if (refused.refusal().reason() != Refusal.Reason.FORBIDDEN) {
      throw refused;
    }
  }

  private static CatalogEntry find(User user, CatalogRequest one) throws IOException {
    EntryName name = one.names().getFirst();
    // A view comes with the tables behind it, which are not the user's to see.
    return entries(user, one)
        .filter(entry -> entry.name().equals(name) && entry.kind().hasRows())
        .findFirst()
        .orElseThrow(() -> noSuchTable(name));
  }

  private static RestError noSuchTable(EntryName name) {
    return new RestError(404, "NoSuchTableException", "Table does not exist: " + name);
  }

  private static void requireSchema(User user, String schema) throws IOException {
    if (entries(user, CatalogRequest.named(List.of(EntryName.ofSchema(schema))))
        .findAny()
        .isEmpty()) {
      throw new RestError(404, "NoSuchNamespaceException", "Namespace does not exist: " + schema);
    }
  }

  private static Stream<CatalogEntry> entries(User user, CatalogRequest request)
      throws IOException {
    try {
      return user.api().catalog().read(request).entries().stream();
    } catch (RefusedException e) {
      if (e.refusal().reason() != Refusal.Reason.INVALID) {
        throw e;
      }
      // No entry can have such a name.
      return Stream.empty();
    }
  }

  /** Java's client long wrote a space as a plus sign, and every client escapes a real one. */
  private static String decode(String part) {
    return URLDecoder.decode(part, UTF_8).toLowerCase(Locale.ROOT);
  }

  private static Response json(Map<String, ?> body) {
    return Response.json(200, Json.MAPPER.writeValueAsBytes(body));
  }
}
