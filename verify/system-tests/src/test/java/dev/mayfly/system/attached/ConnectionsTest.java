package dev.mayfly.system.attached;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.catalogs.CatalogAddress;
import dev.mayfly.catalogs.Connections;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.signing.SigV4;
import dev.mayfly.system.fixture.HttpProxy;
import dev.mayfly.system.fixture.IcebergServer;
import dev.mayfly.tables.rest.RestCatalog;
import java.io.IOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a gateway sends to a catalog, and how it signs in. */
class ConnectionsTest {
  private static final byte[] CREATE =
      """
      {"name": "t", "schema": {"type": "struct", "fields": [
        {"id": 1, "name": "a", "type": "long", "required": false}]}}
      """
          .getBytes(UTF_8);

  private final List<String> heads = new CopyOnWriteArrayList<>();
  private IcebergServer server;
  private HttpProxy proxy;
  private URI address;

  @BeforeEach
  void start() throws Exception {
    server = new IcebergServer("s3://mayfly/lake");
    server.catalog().createNamespace(Namespace.of("db"));
    proxy = new HttpProxy();
    address = proxy.forwardTo(server.url());
    proxy.answerItself(
        head -> {
          heads.add(head);
          return Optional.empty();
        });
  }

  @AfterEach
  void stop() throws IOException {
    proxy.close();
    server.close();
  }

  private RestCatalog connect(Map<String, String> properties, Map<String, String> settings) {
    Map<String, String> all = new HashMap<>(properties);
    all.put("iceberg.rest-catalog.uri", address.toString());
    return new Connections(settings).to(CatalogAddress.parse("lake", all));
  }

  private RestCatalog withOauth(Map<String, String> settings) {
    return connect(Map.of("iceberg.rest-catalog.security", "OAUTH2"), settings);
  }

  private static String header(String head, String name) {
    return head.lines()
        .filter(line -> line.toLowerCase(Locale.ROOT).startsWith(name + ": "))
        .findFirst()
        .orElseThrow()
        .substring(name.length() + 2);
  }

  @Test
  void itListsCreatesLoadsAndCommitsWithAToken() throws IOException {
    RestCatalog lake = withOauth(Map.of("MAYFLY_CATALOG_LAKE_TOKEN", "hunter2"));

    assertThat(lake.metadata("db", "t")).isEmpty();
    assertThat(lake.create("db", CREATE).status()).isEqualTo(200);
    assertThat(lake.create("db", CREATE).status()).isEqualTo(409);
    String update =
        "{\"requirements\":[],\"updates\":[{\"action\":\"set-properties\",\"updates\":{\"k\":\"v\"}}]}";
    assertThat(lake.commit("db", "t", update.getBytes(UTF_8)).metadata()).isPresent();

    assertThat(lake.namespaces()).containsExactly("db");
    assertThat(lake.tables("db")).contains(List.of("t"));
    assertThat(lake.tables("other")).isEmpty();
    assertThat(new String(lake.metadata("db", "t").orElseThrow(), UTF_8))
        .contains("\"k\":\"v\"", "s3://mayfly/lake/db/t");
    assertThat(heads).allMatch(head -> header(head, "authorization").equals("Bearer hunter2"));
  }

  @Test
  void aRequestWhoseAnswerIsLostIsNotSentAgain() throws IOException {
    RestCatalog lake = connect(Map.of(), Map.of());
    proxy.follow(
        request -> request.startsWith("POST") ? HttpProxy.Fate.LOSE_REPLY : HttpProxy.Fate.PASS);

    assertThatThrownBy(() -> lake.create("db", CREATE)).isInstanceOf(IOException.class);

    assertThat(heads).filteredOn(head -> head.startsWith("POST")).hasSize(1);
    assertThat(lake.metadata("db", "t")).isPresent();
  }

  @Test
  void aGrantedTokenIsKeptUntilTheCatalogRefusesIt() throws IOException {
    RestCatalog lake = withOauth(Map.of("MAYFLY_CATALOG_LAKE_CREDENTIAL", "me:hunter2"));
    assertThat(lake.namespaces()).isEqualTo(lake.namespaces());
    assertThat(heads).filteredOn(head -> head.startsWith("POST /v1/oauth/tokens")).hasSize(1);

    var refused = new AtomicBoolean();
    proxy.answerItself(
        head -> {
          heads.add(head);
          return Optional.of("HTTP/1.1 401 No\r\nContent-Length: 0\r\n\r\n")
              .filter(_ -> !refused.getAndSet(true));
        });

    assertThat(lake.namespaces()).containsExactly("db");
    assertThat(heads).filteredOn(head -> head.startsWith("POST /v1/oauth/tokens")).hasSize(2);
  }

  @Test
  void aSignatureCoversTheRequestAsItIsSent() throws IOException {
    RestCatalog lake =
        connect(
            Map.of(
                "iceberg.rest-catalog.security", "SIGV4",
                "iceberg.rest-catalog.signing-name", "glue",
                "s3.region", "eu-west-1"),
            Map.of(
                "MAYFLY_CATALOG_LAKE_ACCESS_KEY", "id", "MAYFLY_CATALOG_LAKE_SECRET_KEY", "key"));

    assertThat(lake.create("db", CREATE).status()).isEqualTo(200);

    String head = heads.getLast();
    Map<String, String> signed = new HashMap<>();
    List.of("host", SigV4.DATE_HEADER, SigV4.PAYLOAD_HEADER)
        .forEach(name -> signed.put(name, header(head, name)));
    var request =
        new SigV4.Request("POST", "/v1/namespaces/db/tables", "", signed, SigV4.sha256Hex(CREATE));
    assertThat(header(head, "authorization"))
        .contains("/eu-west-1/glue/aws4_request")
        .endsWith(
            new SigV4(new Credentials("id", "key"), "eu-west-1", "glue")
                .signature(request, header(head, SigV4.DATE_HEADER)));
  }

  @Test
  void aMissingSecretIsNamed() {
    assertThatThrownBy(() -> withOauth(Map.of()))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("MAYFLY_CATALOG_LAKE_TOKEN or MAYFLY_CATALOG_LAKE_CREDENTIAL");
  }
}
