package dev.mayfly.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.gateway.protocol.StatementException;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Tokens;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParametersTest {
  private static String bind(String statement, String using) {
    return Parameters.bind(statement, Parameters.read(new Tokens(using, Map.of())));
  }

  @Test
  void aQuestionMarkInAQuoteACommentOrAValueIsNoParameter() {
    assertThat(bind("SELECT '?', \"?\" /* ? */, ?, ? -- ?", "USING 'a''?', NULL"))
        .isEqualTo("SELECT '?', \"?\" /* ? */,  'a''?' ,  NULL  -- ?");
  }

  @Test
  void aValueStaysOneOperand() {
    assertThat(bind("SELECT 1-?*?", "USING -1, 2 + 3 -- c")).isEqualTo("SELECT 1- (-1) * (2 + 3) ");
  }

  @Test
  void aCountLosesItsType() {
    assertThat(bind("SELECT ? LIMIT ?", "USING CAST(NULL AS array(date)), BIGINT '3'"))
        .isEqualTo("SELECT  (CAST(NULL AS array(date)))  LIMIT  3 ");
  }

  /** Spent keys hold the hash of the bound text, so only the places marked with ! may differ. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT ?, ? FROM t ORDER BY !, a, ! DESC, (!), -! LIMIT ?",
        "SELECT f(a, ?) FROM t GROUP BY f(a, ?), ? + a, a + ?, a[?], ! HAVING a IN (?, ?)",
        "SELECT 1 FROM t GROUP BY DISTINCT !, ROLLUP (a, !), GROUPING SETS ((!, a), !)",
        "SELECT (SELECT a FROM t ORDER BY !), ? FROM t GROUP BY a UNION SELECT a, ?, b",
        "SELECT f(a ORDER BY (!)) + 1 FROM t GROUP BY (?) / x, ((-?)) % x, ((?) + a), ((!))",
        "INSERT INTO t VALUES (?, ?)"
      })
  void onlyAWholeKeyOfASortOrAGroupingIsCast(String marked) {
    String statement = marked.replace('!', '?');

    assertThat(Parameters.bind(statement, Collections.nCopies(Parameters.count(statement), "1")))
        .isEqualTo(marked.replace("?", " 1 ").replace("!", " CAST(1 AS DOUBLE) "));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "USING",
        "USING 1, 2",
        "USING salary",
        "USING (SELECT 1)",
        "USING (SELECT 'a')",
        "USING 1) OR (1",
        "USING (1",
        "USING ?"
      })
  void whatIsNotOneConstantIsRefused(String using) {
    assertThatThrownBy(() -> bind("SELECT ?", using))
        .isInstanceOfAny(StatementException.class, SqlException.class);
  }
}
