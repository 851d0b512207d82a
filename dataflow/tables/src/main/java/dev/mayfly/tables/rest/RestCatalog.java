package dev.mayfly.tables.rest;

import static dev.mayfly.tables.rest.Caller.encode;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.net.URI;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One Iceberg REST catalog. A secret goes only to the addresses that it is given, and to none in
 * the catalog's configuration. Each dot in a namespace starts a level. A read that fails throws
 * {@link BadInputException}. Thread-safe.
 */
public final class RestCatalog implements AutoCloseable {
  private static final int MOST_PAGES = 1000;

  /** What the catalog's configuration says of its paths. */
  private record Paths(String namespaces, String separator) {}

  private final String root;
  private final @Nullable String warehouse;
  private final Caller caller;
  private volatile @Nullable Paths paths;

  /** The address lacks {@code /v1}. */
  public RestCatalog(URI address, @Nullable String warehouse, SignIn signIn) {
    this.root = address.toString().replaceFirst("/*$", "/v1/");
    this.warehouse = warehouse;
    this.caller = new Caller(signIn, URI.create(root + "oauth/tokens"));
  }

  /** Asks for a table, with all its snapshots. The status is 404 if there is none. */
  public Reply load(String namespace, String table) throws IOException {
    return caller.get(addressOf(namespace, table));
  }

  /** The JSON of a table's metadata, or nothing if there is no such table. */
  public Optional<byte[]> metadata(String namespace, String table) throws IOException {
    Reply reply = load(namespace, table);
    return reply.status() == 404
        ? Optional.empty()
        : Optional.of(reply.metadata().orElseThrow(reply::failure));
  }

  /** Those of the top level. */
  public List<String> namespaces() throws IOException {
    return listed(paths().namespaces(), "namespaces", RestCatalog::dotted)
        .orElseThrow(() -> new BadInputException(root + " lists no namespaces."));
  }

  private static String dotted(JsonNode levels) {
    var name = new StringJoiner(".");
    levels.forEach(level -> name.add(level.asText()));
    return name.toString();
  }

  /** Where a namespace says that its tables lie. */
  public Optional<String> locationOf(String namespace) throws IOException {
    return Optional.ofNullable(
        caller
            .get(URI.create(addressOf(namespace)))
            .require()
            .at("/properties/location")
            .textValue());
  }

  /** The names of a namespace's tables, or nothing if there is no such namespace. */
  public Optional<List<String>> tables(String namespace) throws IOException {
    return listed(tablesOf(namespace), "identifiers", table -> table.path("name").asText());
  }

  /**
   * Sends a {@code CommitTableRequest} once. After an IOException, or a status of 500 or more, it
   * may have been applied or may be yet. After a {@link BadInputException} it was not sent.
   */
  public Reply commit(String namespace, String table, byte[] request) throws IOException {
    return caller.post(addressOf(namespace, table), request);
  }

  /** The same for a {@code CreateTableRequest}. */
  public Reply create(String namespace, byte[] request) throws IOException {
    return caller.post(URI.create(tablesOf(namespace)), request);
  }

  private Optional<List<String>> listed(
      String address, String field, Function<JsonNode, String> nameOf) throws IOException {
    List<String> names = new ArrayList<>();
    String query = "";
    for (int page = 0; page < MOST_PAGES; page++) {
      Reply reply = caller.get(URI.create(address + query));
      if (reply.status() == 404 && page == 0) {
        return Optional.empty();
      }
      reply.require().path(field).forEach(each -> names.add(nameOf.apply(each)));
      String next = reply.require().path("next-page-token").asText("");
      if (next.isEmpty()) {
        return Optional.of(names);
      }
      query = "?pageToken=" + encode(next);
    }
    throw new BadInputException("%s lists over %d pages.".formatted(address, MOST_PAGES));
  }

  private URI addressOf(String namespace, String table) throws IOException {
    return URI.create(tablesOf(namespace) + "/" + segment(table));
  }

  private String tablesOf(String namespace) throws IOException {
    return addressOf(namespace) + "/tables";
  }

  private String addressOf(String namespace) throws IOException {
    Paths own = paths();
    return own.namespaces() + "/" + segment(namespace.replace(".", own.separator()));
  }

  /** A server would take these names for steps in the path, however they are spelled. */
  private static String segment(String name) {
    if (name.matches("\\.{0,2}")) {
      throw new BadInputException("'" + name + "' can't be a name in a REST catalog.");
    }
    return encode(name);
  }

  private Paths paths() throws IOException {
    Paths known = paths;
    if (known == null) {
      String query = warehouse == null ? "" : "?warehouse=" + encode(warehouse);
      JsonNode config = caller.get(URI.create(root + "config" + query)).require();
      String prefix = setting(config, "prefix", "");
      known =
          new Paths(
              root + (prefix.isEmpty() ? "" : prefix + "/") + "namespaces",
              URLDecoder.decode(setting(config, "namespace-separator", "%1F"), UTF_8));
      paths = known;
    }
    return known;
  }

  private static String setting(JsonNode config, String name, String otherwise) {
    return config
        .path("overrides")
        .path(name)
        .asText(config.path("defaults").path(name).asText(otherwise));
  }

  @Override
  public void close() {
    caller.close();
  }
}
