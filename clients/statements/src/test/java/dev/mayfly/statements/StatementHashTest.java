package dev.mayfly.statements;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlSettings;
import java.time.ZoneId;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Spent keys keep a statement's hash for good. */
class StatementHashTest {
  private static final String SQL =
      "DELETE FROM s.t WHERE a >= $least OR b->>'k' <> \"c\"::TEXT || 1.5e3";
  private static final SqlSettings SETTINGS =
      SqlSettings.DEFAULT.withParameters(Map.of("least", "1"));

  private static String hash(String sql, SqlSettings settings) {
    return StatementHash.of(Script.read(sql, settings));
  }

  @Test
  void itIsTheSameInEveryReleaseAndWithAnySpacing() {
    assertThat(hash("-- tidy\n" + SQL + " ;", SETTINGS))
        .isEqualTo("a02d54c0b7fe735b36718220f68876c4c8d4601c06fe407dff9e7c88647ff7fe");
  }

  @Test
  void eachSettingMakesAnotherStatement() {
    assertThat(
            Stream.of(
                    SETTINGS,
                    SETTINGS.inSchema("s"),
                    SETTINGS.inDialect(Dialect.TRINO),
                    SETTINGS.inTimeZone(ZoneId.of("Europe/Oslo")),
                    SETTINGS.withParameters(Map.of("least", "2")))
                .map(each -> hash(SQL, each)))
        .doesNotHaveDuplicates();
  }
}
