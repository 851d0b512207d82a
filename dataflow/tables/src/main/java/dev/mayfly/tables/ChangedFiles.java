package dev.mayfly.tables;

import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Finding;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Segment;
import dev.mayfly.api.task.StoredObject;
import dev.mayfly.api.task.TaskContext;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.FileList;
import dev.mayfly.formats.FileSource;
import dev.mayfly.formats.file.Share;
import dev.mayfly.operators.planner.Destination;
import dev.mayfly.operators.planner.plans.Plans;
import dev.mayfly.tables.write.ChangedPositions;
import dev.mayfly.tables.write.Rewriting;
import dev.mayfly.tables.write.Tally;
import dev.mayfly.tables.write.TallySink;
import dev.mayfly.tables.write.WrittenFile;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a change of single rows does with the files that hold them. It travels to planning workers,
 * and so names no class of Iceberg's library.
 */
final class ChangedFiles implements Serializable {
  private static final long serialVersionUID = 1;

  // A statement says so if it copies this many rows, and this many for each that it changes.
  private static final long MANY_ROWS = 100_000;
  private static final long FAR_MORE = 10;

  /**
   * A file that may hold a changed row.
   *
   * @param file with the amendments that its tally does not stand for
   * @param partition as {@link Rewriting#partitionOf} gives it
   * @param rows all that it stores
   */
  record Candidate(InputFile file, String partition, long rows) {}

  /** The stage that writes files again, and the keys of the files of new rows that it takes in. */
  record Rewrite(TaskGraph.Stage stage, List<String> absorbed) {}

  private final TallySink.Spec tallies;
  private final boolean hasNewRows;
  private final Rewriting rewriting;

  /** The property that would have spared it a rewrite, if the table could be given that. */
  private final @Nullable String remedy;

  // The candidates, in a form that is small however many there are.
  private final byte[] files;
  private final String[] partitions;
  private final long[] rows;

  ChangedFiles(
      TallySink.Spec tallies,
      boolean hasNewRows,
      Rewriting rewriting,
      @Nullable String remedy,
      List<Candidate> candidates) {
    this.tallies = tallies;
    this.hasNewRows = hasNewRows;
    this.rewriting = rewriting;
    this.remedy = remedy;
    files = new FileList(candidates.stream().map(Candidate::file).toList(), Share.ALL, 1).encode();
    Map<String, String> same = new HashMap<>();
    partitions =
        candidates.stream()
            .map(each -> same.computeIfAbsent(each.partition(), own -> own))
            .toArray(String[]::new);
    rows = candidates.stream().mapToLong(Candidate::rows).toArray();
  }

  private record Tallying(TallySink.Spec sink) implements Destination {
    @Override
    public Optional<Arrangement> arrangement() {
      return Optional.of(ChangedPositions.BY_FILE);
    }
  }

  int branches() {
    return hasNewRows ? 2 : 1;
  }

  /** Divides the changes that a {@link TableWrite} takes into new rows and the ids of old ones. */
  List<Destination.Branch> branches(Plan changes, Destination writers) {
    if (!hasNewRows) {
      return List.of(new Destination.Branch(changes, new Tallying(tallies)));
    }
    Plan kept = new Plan.Shared(changes);
    List<Integer> rowId = List.of(0, 1);
    int isNew = rowId.size();
    Plan newRows =
        Plans.select(
            new Plan.Filter(kept, Exprs.column(kept.schema(), isNew)),
            IntStream.range(isNew + 1, kept.schema().size()).boxed().toList());
    return List.of(
        new Destination.Branch(Plans.select(kept, rowId), new Tallying(tallies)),
        new Destination.Branch(newRows, writers));
  }

  /** Plans what is left to do once the branches have written these segments. */
  Optional<Rewrite> rewrite(TaskContext context, List<Segment> segments) throws IOException {
    Map<String, Tally> leaving = new HashMap<>();
    long changed = 0;
    for (Tally tally : Tally.readAll(context, segments)) {
      changed += tally.rows();
      if (tally.positions() instanceof Amendments.DeletionVector) {
        leaving.put(tally.path(), tally);
      }
    }
    List<InputFile> all = leaving.isEmpty() ? List.of() : FileList.decode(files).files();
    SortedMap<String, List<InputFile>> chosen = new TreeMap<>();
    long copied = 0;
    for (int index = 0; index < all.size(); index++) {
      InputFile file = all.get(index);
      Tally tally = leaving.remove(file.key());
      if (tally != null && tally.gone() < rows[index]) {
        copied += rows[index] - tally.gone();
        chosen
            .computeIfAbsent(partitions[index], _ -> new ArrayList<>())
            .add(without(Objects.requireNonNull(tally.positions()), file));
      }
    }
    if (!leaving.isEmpty()) {
      throw new BadInputException(
          "The statement changes rows in files that are not those of " + tallies.table() + ".");
    } else if (chosen.isEmpty()) {
      return Optional.empty();
    } else if (remedy != null && copied >= Math.max(MANY_ROWS, FAR_MORE * changed)) {
      context.report(
          new Finding.Notice(
              "To change %d of the rows of %s, the statement wrote %d others again. With the table property \"%s\" = 'merge-on-read', it would write small delete files instead."
                  .formatted(changed, tallies.table(), copied, remedy)));
    }
    List<String> absorbed = absorb(context, segments, chosen);
    return Optional.of(new Rewrite(rewriting.stageOf(chosen), absorbed));
  }

  private static InputFile without(Amendments.Deletes rows, InputFile file) {
    Amendments had = file.amendments();
    return file.amendedBy(
        had == null
            ? Amendments.deleting(file.key(), rows)
            : new Amendments(
                had.location(),
                had.origin(),
                had.partition(),
                had.names(),
                had.defaults(),
                Plans.concat(had.deletes(), List.of(rows))));
  }

  /**
   * Adds the small files of new rows to their partitions, or each change would leave the table more
   * files.
   */
  private List<String> absorb(
      TaskContext context, List<Segment> segments, Map<String, List<InputFile>> chosen) {
    List<String> absorbed = new ArrayList<>();
    for (Segment segment : segments) {
      StoredObject object = segment.object();
      if (WrittenFile.isData(object) && object.size() < rewriting.leastBytes() / 2) {
        WrittenFile note = WrittenFile.decode(context.note(segment));
        List<InputFile> partition = chosen.get(Rewriting.partitionOf(note.partition()));
        if (partition != null) {
          partition.add(FileSource.ofSegment(object, note.checksums()));
          absorbed.add(object.key());
        }
      }
    }
    return absorbed;
  }
}
