package dev.mayfly.cli.jobs;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.scheduler.api.OutputPaths;
import dev.mayfly.sql.Sql;
import dev.mayfly.sql.script.SqlException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mayfly sql}. */
@Command(description = "Run a SQL file: its tables' declarations, and then one query.")
public final class SqlCommand extends SubmittingCommand {
  private static final long MAX_FILE_BYTES = 4 << 20;

  @Parameters(index = "0", paramLabel = "FILE", description = "The SQL, in UTF-8.")
  private Path file;

  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv (the default), jsonl or parquet.")
  private String format = "csv";

  @Option(names = "--no-header", description = "Write CSV without a header.")
  private boolean headerless;

  @Option(
      names = "--param",
      paramLabel = "NAME=VALUE",
      description = "The value of $NAME in the file. It may be repeated.")
  private Map<String, String> parameters = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  @Option(names = "--explain", description = "Show the stages, and submit nothing.")
  private boolean explain;

  /** A query, and the columns that it took from the manifests of the outputs that it reads. */
  private record Compiled(Output job, Map<String, Schema> columnsByPath) {}

  @Override
  protected boolean run() throws IOException {
    String text = read();
    Compiled query = compile(text);
    if (explain) {
      try (MayflyClient client = connect()) {
        Explanation explanation = Explanation.of(Planner.plan(query.job(), client.catalog()));
        report(explanation, explanation.lines());
      }
      return true;
    }
    List<String> request = new ArrayList<>(List.of(text, format, String.valueOf(headerless)));
    new TreeMap<>(parameters).forEach((name, value) -> request.add(name + "=" + value));
    return submit(
        Submission.compiled(
                String.valueOf(file.getFileName()),
                request,
                catalog -> plan(text, query, catalog),
                output())
            .describedAs(
                request.stream()
                        .skip(3)
                        .map(each -> "-- --param " + each + "\n")
                        .collect(Collectors.joining())
                    + text));
  }

  /** Replacing an output under the columns of an older version would drop the newer ones. */
  private TaskGraph plan(String text, Compiled first, Catalog catalog) throws IOException {
    String path = OutputPaths.normalise(output());
    for (Compiled query = first; ; query = compile(text)) {
      TaskGraph graph = Planner.plan(query.job(), catalog);
      Schema assumed = query.columnsByPath().get(path);
      if (assumed == null || publishedColumns(path).equals(Optional.of(assumed))) {
        return graph;
      }
    }
  }

  private String read() throws IOException {
    if (Files.isDirectory(file) || Files.size(file) > MAX_FILE_BYTES) {
      throw new IOException(file + " is not a SQL file of at most 4 MiB");
    }
    try {
      return Files.readString(file);
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not UTF-8; save it as that", e);
    }
  }

  private Compiled compile(String text) throws IOException {
    Map<String, Schema> assumed = new HashMap<>();
    try {
      Plan plan =
          Sql.compile(
              text,
              parameters,
              location -> {
                String path = location.replaceAll("^/+|/+$", "");
                Optional<Schema> columns = publishedColumns(path);
                columns.ifPresent(schema -> assumed.put(path, schema));
                return columns;
              });
      Map<String, String> options = headerless ? Map.of("header", "false") : Map.of();
      return new Compiled(new Output(plan, format, options, Tuning.AUTOMATIC), assumed);
    } catch (SqlException e) {
      throw new IllegalArgumentException(file + ", " + e.getMessage(), e);
    }
  }

  private Optional<Schema> publishedColumns(String path) throws IOException {
    try (MayflyClient client = connect()) {
      return client
          .reading(() -> new Manifests(client.store()).newest(path))
          .map(Manifest::columns)
          .filter(columns -> !columns.isEmpty())
          .map(
              columns ->
                  new Schema(
                      columns.stream()
                          .map(
                              column -> new Schema.Column(column.name(), Type.parse(column.type())))
                          .toList()));
    }
  }
}
