package dev.mayfly.chaos.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** Rewrites a list of entries, one a line, with one more. */
public final class AppendJob {
  private AppendJob() {}

  /** Reads the list at an output path, which may not exist yet. */
  public static List<String> entries(Catalog catalog, String path) throws IOException {
    List<InputFile> files;
    try {
      files = catalog.resolve(path);
    } catch (BadInputException e) {
      if (String.valueOf(e.getMessage()).startsWith("there are no input files")) {
        return List.of();
      }
      throw e;
    }
    List<String> entries = new ArrayList<>();
    for (InputFile file : files) {
      try (InputStream in = catalog.read(file, 0, file.size())) {
        new String(in.readAllBytes(), UTF_8).lines().forEach(entries::add);
      }
    }
    return entries;
  }

  /** The output is what the path holds now, and then the entry. */
  public static TaskGraph plan(Catalog catalog, String path, String entry) throws IOException {
    List<String> entries = new ArrayList<>(entries(catalog, path));
    entries.add(entry);
    return writing(entries);
  }

  /** The output is these entries. */
  public static TaskGraph writing(List<String> entries) {
    var task = new TaskGraph.Task(0, entries.size(), 0, new byte[0]);
    var stage = new TaskGraph.Stage("append", new Rewrite(entries), List.of(), List.of(task), 0);
    return new TaskGraph(List.of(stage), "csv", List.of());
  }

  private static final class Rewrite extends PacedTask {
    private static final long serialVersionUID = 1;

    private final String[] entries;

    Rewrite(List<String> entries) {
      super("csv", entries.getLast());
      this.entries = entries.toArray(String[]::new);
    }

    @Override
    String apply(long id) {
      return entries[(int) id];
    }
  }
}
