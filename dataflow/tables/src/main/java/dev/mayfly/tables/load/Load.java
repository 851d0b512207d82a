package dev.mayfly.tables.load;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one COPY INTO adds to its table's record. It travels with the commit stage. */
public final class Load implements Serializable {
  private static final long serialVersionUID = 1;

  /** A task names and stores about so many files, in a second or two. */
  static final int FILES_IN_A_PART = 1 << 16;

  /** Why a file is in the record. */
  public enum How {
    LOADED,
    /** The caller said that the table had its rows already. */
    DECLARED,
    /** Its name was loaded with other bytes, and the caller said that those rows stay. */
    KEPT
  }

  private final String table;
  private final @Nullable String plannedOn;
  private final String source;
  private final boolean declares;
  private final int parts;
  private @Nullable String reading;

  /** Only the first round of planning asks for them. */
  private final transient List<TaskGraph.Task> tasks = new ArrayList<>();

  /**
   * @param table its UUID
   * @param plannedOn the location of the record that lacks the files
   * @param declares whether the record is to know of the source, even if it gains no file
   * @param files with runs among them, and in the order of their names
   */
  Load(
      String table,
      @Nullable String plannedOn,
      String source,
      boolean declares,
      Map<How, List<InputFile>> files) {
    this.table = table;
    this.plannedOn = plannedOn;
    this.source = source;
    this.declares = declares;
    for (How how : How.values()) {
      List<InputFile> all = files.getOrDefault(how, List.of());
      for (int from = 0, to = 0, count = 0; to < all.size(); ) {
        count += all.get(to++).count();
        if (count >= FILES_IN_A_PART || to == all.size()) {
          tasks.add(RecordTask.taskFor(all.subList(from, to), how));
          from = to;
          count = 0;
        }
      }
    }
    parts = tasks.size();
  }

  /**
   * Says how it reads its source. A load that gives rows shows that the files have the columns
   * which it reads, and the record then {@linkplain LoadRecord#knows knows} this text too.
   */
  public void reads(String how) {
    reading = how;
  }

  public @Nullable String plannedOn() {
    return plannedOn;
  }

  /** Whether the record stays as it is. */
  public boolean isEmpty() {
    return parts == 0 && !declares;
  }

  /** What makes the stage that stores its parts, beside the stages that read its files. */
  public Optional<Supplier<TaskGraph.Stage>> stage() {
    return parts == 0
        ? Optional.empty()
        : Optional.of(
            () ->
                new TaskGraph.Stage(
                    "record the files", new RecordTask(table), List.of(), tasks, 0));
  }

  /** What it adds, for a commit stage that has that stage among its inputs. */
  public LoadRecord.Addition additionIn(TaskContext commit, boolean gaveRows) throws IOException {
    List<Part> found = new ArrayList<>();
    for (int input = 0; found.size() < parts; input++) {
      for (Segment segment : commit.input(input)) {
        if (segment.object().key().endsWith("." + PartIndex.EXTENSION)) {
          Part.inNote(commit.note(segment), table).ifPresent(found::add);
        }
      }
    }
    return new LoadRecord.Addition(
        found,
        Stream.concat(Stream.of(source), Stream.ofNullable(gaveRows ? reading : null))
            .map(LoadRecord::tagOf)
            .toList());
  }
}
