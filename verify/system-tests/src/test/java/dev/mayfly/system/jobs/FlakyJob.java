package dev.mayfly.system.jobs;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.plan.Output;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;

/**
 * Copies ids through a function that throws until it has thrown so many times, which it counts in a
 * file. Arguments: {@code IDS FILE TIMES}.
 */
public final class FlakyJob implements Job {
  private static final Schema IDS = Schema.parse("id BIGINT");
  private static final Map<String, String> NO_HEADER = Map.of("header", "false");

  @Override
  public Output define(List<String> arguments) {
    String count = arguments.get(1);
    int times = Integer.parseInt(arguments.get(2));
    return Dataflow.read(arguments.get(0), IDS, NO_HEADER)
        .map(
            IDS,
            row -> {
              if (Files.size(Path.of(count)) < times) {
                Files.writeString(Path.of(count), "x", StandardOpenOption.APPEND);
                throw new IOException("the rates service is busy");
              }
              return Row.of(row.getLong("id"));
            })
        .write("csv", NO_HEADER);
  }
}
