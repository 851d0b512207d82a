package dev.mayfly.statements;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.sql.Dialect;
import dev.mayfly.sql.script.SqlSettings;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** How the files of a query that is published at an output path are written. */
public record ResultFiles(String format, boolean headerless) {
  public Output write(Plan rows) {
    return new Output(
        rows, format, headerless ? Map.of("header", "false") : Map.of(), Tuning.AUTOMATIC);
  }

  /** What a key stands for. Stored keys are compared by it, so it must never change. */
  List<String> source(String sql, SqlSettings settings) {
    List<String> source = new ArrayList<>(List.of(sql, format, String.valueOf(headerless)));
    new TreeMap<>(settings.parameters()).forEach((name, value) -> source.add(name + "=" + value));
    if (settings.dialect() != Dialect.MAYFLY) {
      source.add("dialect " + settings.dialect());
    }
    if (!settings.timeZone().equals(ZoneOffset.UTC)) {
      source.add("zone " + settings.timeZone());
    }
    if (settings.schema() != null) {
      source.add("schema " + settings.schema());
    }
    return source;
  }

  Map<String, String> origin() {
    return Map.of("format", format, "headerless", String.valueOf(headerless));
  }

  static Optional<ResultFiles> in(Map<String, String> origin) {
    return Optional.ofNullable(origin.get("format"))
        .map(format -> new ResultFiles(format, Boolean.parseBoolean(origin.get("headerless"))));
  }
}
