package dev.mayfly.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.gateway.protocol.StatementException;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Tokens;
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
