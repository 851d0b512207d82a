package dev.mayfly.system.statements;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.statements.Outcome;
import dev.mayfly.statements.Session;
import dev.mayfly.statements.Statements;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** One user's statements in one schema. */
public record Analyst(Statements statements, Session session) {
  public static Analyst inNewSchema(TestCluster cluster, String schema) throws IOException {
    Analyst analyst =
        new Analyst(new Statements(cluster.client()), Session.DEFAULT.inSchema(schema));
    analyst.run("CREATE SCHEMA " + schema);
    return analyst;
  }

  public Analyst withKey(String key) {
    return new Analyst(statements, session.withKey(key));
  }

  public Analyst replacingNewer() {
    return new Analyst(statements, session.replacingNewer(true));
  }

  /** Under that day's key, and with the day as the parameter {@code $day}. */
  Analyst onDay(int day) {
    return new Analyst(statements, session.withParameters(Map.of("day", "" + day)))
        .withKey(session.sql().schema() + "/" + day);
  }

  public Outcome.Finished run(String sql) throws IOException {
    return statements.execute(sql, session);
  }

  /** Each row's values, with spaces between them. */
  public List<String> rows(String sql) throws IOException {
    return statements.query(sql, session).rows().stream()
        .map(
            row ->
                row.values().stream().map(String::valueOf).collect(Collectors.joining(" ")).strip())
        .toList();
  }

  public void assertRefused(String sql, String... phrases) {
    assertThatThrownBy(
            () -> {
              var _ =
                  statements.prepareAll(sql, session).getLast().changeType().isPresent()
                      ? run(sql)
                      : rows(sql);
            },
            sql)
        .hasMessageContainingAll(phrases);
  }
}
