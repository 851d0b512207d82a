package dev.mayfly.system.jobs;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.TableJob;
import dev.mayfly.api.plan.Output;
import java.io.IOException;
import java.util.List;
import java.util.Locale;

/** Reads a table's words in upper case. It appends them to a second table, if one is named. */
public final class Shouting implements TableJob {
  @Override
  public Output define(Tables tables, List<String> arguments) throws IOException {
    Dataflow loud =
        tables
            .read(arguments.getFirst())
            .map(
                Schema.parse("word VARCHAR, id INTEGER"),
                row -> Row.of(row.getString("word").toUpperCase(Locale.ROOT), row.get("id")));
    return arguments.size() == 1 ? loud.write("csv") : loud.appendTo(arguments.getLast());
  }
}
