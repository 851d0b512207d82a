package dev.mayfly.gateway.flow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.gateway.protocol.ResultColumn;
import dev.mayfly.gateway.protocol.TrinoRows;
import dev.mayfly.operators.scalar.TrinoTypeNames;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.Sql;
import dev.mayfly.sql.script.SqlSettings;
import dev.mayfly.testkit.JobTester;
import dev.mayfly.testkit.TaskFailedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Compares types and values, as a client gets them, with those that {@code
 * verify/trino/other_types.py} took from a real Trino. The property {@code mayfly.trino} names
 * another such file.
 */
class TrinoTypesTest {
  private static final JsonMapper JSON = JsonMapper.shared();

  @Test
  void eachRecordedQueryHasTrinosAnswerAndTypeOrFailsAsThere() throws IOException {
    List<String> cases =
        Files.readAllLines(
            Path.of(
                System.getProperty("mayfly.trino", "src/test/resources/trino-434-types.jsonl")));
    assertThat(cases).hasSizeGreaterThan(1000);

    assertThat(
            cases.parallelStream()
                .flatMap(
                    line ->
                        difference(JSON.readTree(line)).map(ours -> line + " but " + ours).stream())
                .collect(Collectors.joining("\n")))
        .isEmpty();
  }

  private static Optional<String> difference(JsonNode recorded) {
    SqlSettings settings =
        SqlSettings.DEFAULT
            .inDialect(Dialect.TRINO)
            .inTimeZone(ZoneId.of(recorded.get(0).asString()));
    try {
      Plan plan =
          Sql.plans(recorded.get(1).asString(), settings, (_, _) -> Optional.empty())
              .findFirst()
              .orElseThrow();
      String ours = spelled(TrinoTypeNames.inResult(plan.schema().type(0)), values(plan));
      boolean same =
          recorded.size() > 2 && ours.equals(spelled(recorded.get(2).asString(), recorded.get(3)));
      return same ? Optional.empty() : Optional.of(ours);
    } catch (IOException | IllegalArgumentException | TaskFailedException e) {
      // Trino does not look at a bad argument if another one is null.
      boolean alike =
          recorded.size() == 2
              || (recorded.get(3).toString().equals("[null]")
                  && recorded.get(1).asString().contains("NULL"));
      return alike ? Optional.empty() : Optional.of(e.toString());
    }
  }

  /** Trino's JDK prints more digits of some floats. */
  private static String spelled(String type, JsonNode given) {
    Object values =
        type.equals("real")
            ? given
                .valueStream()
                .map(each -> each.isNumber() ? (Object) (float) each.asDouble() : each)
                .toList()
            : given;
    return type.replaceAll("varchar\\(\\d+\\)", "varchar") + " " + values;
  }

  private static JsonNode values(Plan plan) throws IOException {
    var job = new Output(plan, "jsonl", Map.of(OutputFormat.ZONE_NAMES, "true"), Tuning.AUTOMATIC);
    byte[] lines =
        String.join("\n", new JobTester().withFaults(1).run(job).lines()).getBytes(UTF_8);
    var page = new TrinoRows(List.of(new ResultColumn("", plan.schema().type(0).toString())));
    var values = JSON.createArrayNode();
    JSON.readTree(page.add(lines, 0, lines.length).finish()).forEach(row -> values.add(row.get(0)));
    return values;
  }
}
