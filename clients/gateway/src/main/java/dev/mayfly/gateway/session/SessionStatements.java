package dev.mayfly.gateway.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.json.JsonLinesWriter;
import dev.mayfly.gateway.protocol.ClientStatement;
import dev.mayfly.gateway.protocol.Content;
import dev.mayfly.gateway.protocol.ErrorName;
import dev.mayfly.gateway.protocol.QueryResults;
import dev.mayfly.gateway.protocol.ResultColumn;
import dev.mayfly.gateway.protocol.StatementException;
import dev.mayfly.gateway.protocol.TrinoRows;
import dev.mayfly.operators.scalar.TrinoTypeNames;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.sql.script.Tokens;
import dev.mayfly.statements.Session;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The statements about a client's session. One that changes it tells the client so in a header. */
record SessionStatements(
    ClientStatement statement, String user, SchedulerApi api, Describer describer) {
  /** Gives the columns of a statement's answer. */
  interface Describer {
    Schema columnsOf(String sql) throws IOException;
  }

  /** The statement that {@code EXECUTE} stands for, with its values. Any other stays as it is. */
  String withoutExecute() {
    var tokens = tokensOf(statement.sql());
    if (!tokens.skip("EXECUTE")) {
      return statement.sql();
    }
    String text =
        tokens.peek(1).isString() && tokens.skip("IMMEDIATE")
            ? tokens.string("a statement")
            : prepared(tokens);
    List<String> values = Parameters.read(tokens);
    requireEnd(tokens);
    return ClientStatement.requireShort(Parameters.bind(text, values));
  }

  /** Answers a statement, if it is one of these. */
  Optional<Content> answer(String sql) throws IOException {
    var tokens = tokensOf(sql);
    if (tokens.skip("PREPARE")) {
      return Optional.of(prepare(tokens, sql));
    }
    Optional<Schema> noKeys = JdbcTables.columnsOfNoKeys(sql);
    if (noKeys.isPresent()) {
      return Optional.of(contentOf(noKeys.get(), List.of()));
    }
    Content content = read(tokens);
    if (content != null) {
      requireEnd(tokens);
    }
    return Optional.ofNullable(content);
  }

  Tokens tokensOf(String sql) {
    return new Tokens(sql, SessionProperties.parameters(statement.properties()));
  }

  private @Nullable Content read(Tokens tokens) throws IOException {
    if (tokens.skip("USE")) {
      return use(dottedName(tokens));
    } else if (tokens.skip("SET", "SESSION")) {
      String name = String.join(".", dottedName(tokens));
      tokens.expect("=");
      return set("SET SESSION", name, literal(tokens));
    } else if (tokens.skip("RESET", "SESSION")) {
      return clear("RESET SESSION", String.join(".", dottedName(tokens)));
    } else if (tokens.skip("SET", "TIME", "ZONE")) {
      return tokens.skip("LOCAL")
          ? clear("SET TIME ZONE", SessionProperties.TIME_ZONE)
          : set("SET TIME ZONE", SessionProperties.TIME_ZONE, tokens.string("a time zone"));
    } else if (tokens.skip("SHOW", "SESSION")) {
      return contentOf(
          Schema.parse(
              "Name VARCHAR, Value VARCHAR, Default VARCHAR, Type VARCHAR, Description VARCHAR"),
          SessionProperties.ALL.stream()
              .map(
                  each ->
                      Row.of(
                          each.name(),
                          statement.properties().getOrDefault(each.name(), ""),
                          "",
                          each.type(),
                          each.description()))
              .toList());
    } else if (tokens.skip("DEALLOCATE", "PREPARE")) {
      return Content.ofSession(
          "DEALLOCATE",
          Map.of("X-Trino-Deallocated-Prepare", encode(preparedEntry(tokens).getKey())));
    } else if (tokens.peek(2).isName() && tokens.skip("DESCRIBE", "INPUT")) {
      return contentOf(
          Schema.parse("Position BIGINT, Type VARCHAR"),
          IntStream.range(0, Parameters.count(prepared(tokens)))
              .mapToObj(at -> Row.of((long) at, "unknown"))
              .toList());
    } else if (tokens.peek(2).isName() && tokens.skip("DESCRIBE", "OUTPUT")) {
      return describeOutput(prepared(tokens));
    } else if (tokens.skip("START", "TRANSACTION") || tokens.skip("BEGIN")) {
      throw noTransactions();
    } else if (tokens.skip("COMMIT") || tokens.skip("ROLLBACK")) {
      throw ErrorName.NOT_IN_TRANSACTION.because("No transaction in progress");
    } else if (tokens.peek(4).is("") && tokens.skip("SELECT", "version", "(", ")")) {
      return contentOf(Schema.parse("_col0 VARCHAR"), List.of(Row.of(QueryResults.SERVER_VERSION)));
    } else if (tokens.peek(2).is("") && tokens.skip("SELECT", "current_user")) {
      return contentOf(Schema.parse("_col0 VARCHAR"), List.of(Row.of(user)));
    }
    return null;
  }

  /** A property holds text, so a word such as NULL or current_date would stand for its letters. */
  private static String literal(Tokens tokens) {
    if (tokens.peek().isString() || tokens.peek().is("TRUE") || tokens.peek().is("FALSE")) {
      return tokens.take().value();
    }
    String sign = tokens.skip("-") ? "-" : "";
    if (!tokens.peek().text().matches("[0-9].*")) {
      throw ErrorName.INVALID_SESSION_PROPERTY.because(
          "A property's value must be a text in single quotes or a number, unlike '%s'; RESET SESSION removes a property"
              .formatted(sign + tokens.peek().text()));
    }
    return sign + tokens.take().text();
  }

  static StatementException noTransactions() {
    return ErrorName.NOT_SUPPORTED.because(
        "Transactions of several statements are not supported; use auto-commit");
  }

  private Content use(List<String> name) throws IOException {
    String catalog =
        name.size() > 1
            ? String.join(".", name.subList(0, name.size() - 1))
            : Optional.ofNullable(statement.catalog())
                .filter(own -> !own.equalsIgnoreCase(JdbcTables.CATALOG))
                .orElse(TableName.CATALOG);
    requireCatalog(catalog, api);
    String schema = name.getLast();
    EntryName entry = EntryName.ofSchema(schema);
    if (!schema.matches("[!-~]([ -~]*[!-~])?")) {
      throw ErrorName.NOT_SUPPORTED.because(
          "A session's schema travels in a header, so its name must be ASCII; name it in each"
              + " statement");
    } else if (!catalog.equalsIgnoreCase(TableName.CATALOG)) {
      var _ =
          describer.columnsOf("SHOW TABLES FROM " + new TableName(catalog, schema, "").quoted());
    } else if (!schema.equals(TableName.INFORMATION_SCHEMA)
        && api.catalog().read(CatalogRequest.named(List.of(entry))).find(entry).isEmpty()) {
      throw ErrorName.SCHEMA_NOT_FOUND.because("Schema '" + schema + "' does not exist");
    }
    return Content.ofSession(
        "USE",
        Map.of(
            "X-Trino-Set-Catalog", catalog.toLowerCase(Locale.ROOT), "X-Trino-Set-Schema", schema));
  }

  static void requireCatalog(String name, SchedulerApi api) throws IOException {
    EntryName attached = EntryName.ofCatalog(name.toLowerCase(Locale.ROOT));
    if (!name.equalsIgnoreCase(TableName.CATALOG)
        && api.catalog().read(CatalogRequest.CATALOGS).find(attached).isEmpty()) {
      throw ErrorName.CATALOG_NOT_FOUND.because(
          "Catalog '%s' does not exist; tables are in '%s'".formatted(name, TableName.CATALOG));
    }
  }

  private static Content set(String type, String name, String value) {
    var _ = SessionProperties.apply(Map.of(name, value), Session.DEFAULT);
    return Content.ofSession(type, Map.of("X-Trino-Set-Session", name + "=" + encode(value)));
  }

  private static Content clear(String type, String name) {
    return Content.ofSession(
        type, Map.of("X-Trino-Clear-Session", SessionProperties.requireKnown(name)));
  }

  private static Content prepare(Tokens tokens, String sql) {
    String name = tokens.name("a statement's name");
    tokens.expect("FROM");
    if (tokens.atEnd()) {
      throw tokens.expected("a statement");
    }
    String header = encode(name) + "=" + encode(sql.substring(tokens.peek().offset()));
    if (header.length() > ClientStatement.MOST_HEADER_BYTES / 4) {
      throw ErrorName.QUERY_TEXT_TOO_LARGE.because(
          "This statement is too long to travel in a header; use EXECUTE IMMEDIATE, or JDBC's"
              + " explicitPrepare=false");
    }
    return Content.ofSession("PREPARE", Map.of("X-Trino-Added-Prepare", header));
  }

  private Content describeOutput(String sql) throws IOException {
    Schema columns = describer.columnsOf(Parameters.bindUnknown(sql));
    return contentOf(
        Schema.parse(
            "\"Column Name\" VARCHAR, Catalog VARCHAR, Schema VARCHAR, Table VARCHAR, Type VARCHAR,"
                + " \"Type Size\" BIGINT, Aliased BOOLEAN"),
        columns.columns().stream()
            .map(
                column ->
                    Row.of(
                        column.name(), "", "", "", TrinoTypeNames.name(column.type()), null, null))
            .toList());
  }

  private String prepared(Tokens tokens) {
    return preparedEntry(tokens).getValue();
  }

  private Map.Entry<String, String> preparedEntry(Tokens tokens) {
    String name = tokens.name("a prepared statement's name");
    return statement.prepared().entrySet().stream()
        .filter(each -> each.getKey().equals(name))
        .findAny()
        .orElseThrow(() -> ErrorName.NOT_FOUND.because("Prepared statement not found: " + name));
  }

  private static List<String> dottedName(Tokens tokens) {
    List<String> parts = new ArrayList<>();
    do {
      parts.add(tokens.name("a name").toLowerCase(Locale.ROOT));
    } while (tokens.skip("."));
    return parts;
  }

  private static void requireEnd(Tokens tokens) {
    var _ = tokens.skip(";");
    if (!tokens.atEnd()) {
      throw tokens.expected("the end of the statement");
    }
  }

  private static String encode(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  /** Spells rows as a worker would, so that values have one way to a client. */
  Content contentOf(Schema schema, List<Row> rows) throws IOException {
    byte[] lines = asLines(schema, rows, statement.namesZones());
    List<ResultColumn> columns = ResultColumn.allOf(schema);
    return Content.ofRows(columns, new TrinoRows(columns).add(lines, 0, lines.length).finish());
  }

  static byte[] asLines(Schema schema, List<Row> rows, boolean namesZones) throws IOException {
    var lines = new ByteArrayOutputStream();
    BatchWriter writer = JsonLinesWriter.open(schema, lines, namesZones);
    var batch = new Batch(schema.types());
    for (Row row : rows) {
      batch.clear();
      batch.append(row);
      writer.write(batch);
    }
    writer.finish();
    return lines.toByteArray();
  }
}
