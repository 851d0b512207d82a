package dev.mayfly.sql.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.IcebergOptions;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.tables.outside.OutsideTable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Mayfly sends to another engine's REST catalog, and what it shows of the answers. */
class OutsideCatalogTest {
  private final SparkTables spark = new SparkTables();
  private final Queue<Map.Entry<Integer, String>> answers = new ConcurrentLinkedQueue<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private HttpServer server;

  @BeforeEach
  void start() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serve);
    server.start();
    spark.store.put("token", "\uFEFFhunter2\r\n".getBytes(UTF_8));
    spark.store.put("credential", "me:hunter2&\n".getBytes(UTF_8));
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      requests.add(
          exchange.getRequestURI()
              + " "
              + (body.isEmpty() ? exchange.getRequestHeaders().getFirst("Authorization") : body));
      Map.Entry<Integer, String> answer = answers.remove();
      exchange.getResponseHeaders().add("Location", "/elsewhere");
      exchange.sendResponseHeaders(answer.getKey(), 0);
      exchange.getResponseBody().write(answer.getValue().getBytes(UTF_8));
    }
  }

  private OutsideTable open(String table, String options) throws IOException {
    String url = "http://localhost:" + server.getAddress().getPort() + "/api/";
    return OutsideTable.open(
        table, IcebergOptions.parse(declare("catalog '" + url + "', " + options)), spark.files);
  }

  private static Map<String, String> declare(String options) {
    String sql =
        "CREATE EXTERNAL TABLE t LOCATION 'a.b' OPTIONS (format 'iceberg', "
            + options
            + "); SELECT 1";
    return Script.read(sql, SqlSettings.DEFAULT).tables().get("t").options();
  }

  @Test
  void itSignsInAndFollowsThePrefix() throws IOException {
    answers.add(Map.entry(200, "{\"access_token\":\"granted\"}"));
    answers.add(Map.entry(503, ""));
    answers.add(
        Map.entry(200, "{\"defaults\":{\"prefix\":\"no\"},\"overrides\":{\"prefix\":\"p%7Cq\"}}"));
    answers.add(Map.entry(200, "{\"metadata\":" + spark.metadata("adopted") + "}"));

    OutsideTable table = open("a.b.c d/e", "credential_file 'credential', warehouse 'w&x'");

    assertThat(spark.rows(table.scan())).hasSize(4);
    assertThat(requests)
        .containsExactly(
            "/api/v1/oauth/tokens"
                + " grant_type=client_credentials&scope=catalog&client_secret=hunter2%26&client_id=me",
            "/api/v1/config?warehouse=w%26x Bearer granted",
            "/api/v1/config?warehouse=w%26x Bearer granted",
            "/api/v1/p%7Cq/namespaces/a%1Fb/tables/c%20d%2Fe Bearer granted");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          401 | {"error":{"message":"hunter2 has expired"}} | answered 401: *** has expired
          302 | hunter2                                     | answered 302
          200 | hunter2                                     | did not answer as an Iceberg REST catalog
          """)
  void anErrorShowsNoSecret(int status, String body, String shown) {
    answers.add(Map.entry(status, body));

    assertThatThrownBy(() -> open("a.b", "token_file 'token'"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining(shown)
        .rootCause()
        .hasMessageNotContaining("hunter2");
    assertThat(requests).containsExactly("/api/v1/config Bearer hunter2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          catalog 'https://localhost', token 'hunter2'       | A secret belongs in a file
          catalog 'https://me:hunter2@localhost'             | no user, password or query
          catalog 'https://localhost/?token=hunter2'         | no user, password or query
          catalog 'file:///hunter2'                          | must be like https://
          catalog 'http://catalog.invalid', token_file 'key' | needs https
          token_file 'key'                                   | no effect without catalog
          """)
  void aStatementWithASecretIsRefusedAsItIsRead(String options, String problem) {
    assertThatThrownBy(() -> declare(options))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining(problem)
        .hasMessageNotContaining("hunter2");
  }
}
