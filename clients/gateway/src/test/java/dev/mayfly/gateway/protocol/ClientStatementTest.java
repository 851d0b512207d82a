package dev.mayfly.gateway.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientStatementTest {
  @Test
  void aConnectionMayKeepOverAThousandPreparedStatements() {
    List<String> prepared =
        IntStream.range(0, 5000).mapToObj("statement%d=SELECT+%<d"::formatted).toList();

    var statement =
        ClientStatement.of(
            "EXECUTE statement4321".getBytes(UTF_8),
            name -> name.equals("X-Trino-Prepared-Statement") ? prepared : List.of());

    assertThat(statement.prepared()).isEqualTo(Map.of("statement4321", "SELECT 4321"));
  }
}
