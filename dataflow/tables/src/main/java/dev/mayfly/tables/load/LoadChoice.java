package dev.mayfly.tables.load;

import dev.mayfly.api.plan.FileIndex;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.listing.FileRuns;
import dev.mayfly.formats.listing.KeyRange;
import dev.mayfly.formats.listing.SideBySide;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the files of one load into one table.
 *
 * @param table its name, for messages
 */
public record LoadChoice(String table, String uuid, boolean hasRows, LoadRecord record) {
  /**
   * What the caller says of the files that a source has now, to a table that has no record of it.
   */
  public enum Present {
    UNKNOWN,
    LOADED,
    NEW
  }

  /**
   * The files that a load's conditions allow.
   *
   * @param asksTheTime whether those name a file's time, which changes if its bytes are stored
   *     again
   */
  public record Allowed(Predicate<InputFile> files, boolean asksTheTime) {}

  /** What the commit is to record, and the files whose rows are to be read. */
  public record Chosen(Load load, FileIndex files) {}

  /** Whether a declaration has the load record all of a source's files, and read none. */
  public boolean onlyRecords(String source, Present present) {
    return present == Present.LOADED && !record.knows(source);
  }

  /** Call this before the source is listed. */
  public void requireRecord(Present present) {
    if (hasRows && record.location() == null && present == Present.UNKNOWN) {
      throw new BadInputException(
          "%s has rows, but no record of the files that it has had. Add WITH (present_files = 'loaded') if it has the rows of all the source's files, or WITH (present_files = 'new') if it has none of them."
              .formatted(table));
    }
  }

  /**
   * Finds the files that the record lacks.
   *
   * @param listing files and runs, in the order of their names
   * @param allowed null if it allows all of them
   * @param keepsChanged whether a loaded name with other bytes is only recorded, and not refused
   */
  public Chosen choose(
      String source,
      List<InputFile> listing,
      @Nullable Allowed allowed,
      Present present,
      boolean keepsChanged,
      Catalog storage)
      throws IOException {
    var reader = new PartReader(storage::read);
    ListingMatch.Rest rest = ListingMatch.restOf(listing, record.parts(), reader, storage.lister());
    List<InputFile> named = only(allowed, rest.named(), storage.lister());
    Map<String, NameSearch.Found> known =
        new NameSearch(
                named.stream().map(file -> LoadedFile.of(file, Load.How.LOADED)).toList(), reader)
            .in(record.parts());
    List<InputFile> changed =
        named.stream()
            .filter(file -> known.get(file.key()) == NameSearch.Found.OTHER_BYTES)
            .toList();
    if (!changed.isEmpty() && !keepsChanged) {
      throw refusalOf(changed);
    }
    List<InputFile> unloaded =
        Stream.concat(
                only(allowed, rest.fresh(), storage.lister()).stream(),
                named.stream().filter(file -> !known.containsKey(file.key())))
            .sorted(Comparator.comparing(InputFile::key, KeyRange::compare))
            .toList();
    boolean reads = !onlyRecords(source, present);
    var load =
        new Load(
            uuid,
            record.location(),
            source,
            !reads || (present == Present.NEW && record.location() == null),
            Map.of(
                reads ? Load.How.LOADED : Load.How.DECLARED,
                FileRuns.withTimes(unloaded, storage.lister()),
                Load.How.KEPT,
                changed));
    return new Chosen(load, new FixedFiles(reads ? unloaded : List.of()));
  }

  /**
   * A run stays one if all of its files are allowed, whatever their times. Its scan lists it again,
   * and with a later time the query would drop the rows of a file that is recorded.
   */
  private static List<InputFile> only(
      @Nullable Allowed allowed, List<InputFile> entries, FileLister lister) throws IOException {
    if (allowed == null) {
      return entries;
    }
    SideBySide.Request<InputFile, List<InputFile>> choice =
        entry -> {
          List<InputFile> files =
              FileRuns.withTimes(FileRuns.spellOut(List.of(entry), _ -> true, lister), lister);
          List<InputFile> kept = files.stream().filter(allowed.files()).toList();
          boolean stays =
              entry.run() != null && kept.size() == files.size() && !allowed.asksTheTime();
          return stays ? List.of(entry) : kept;
        };
    return SideBySide.map(entries, PartReader.SMALL_REQUESTS, choice).stream()
        .flatMap(List::stream)
        .toList();
  }

  private BadInputException refusalOf(List<InputFile> changed) {
    return new BadInputException(
        "%s has changed since it was loaded into %s%s. To keep the rows that were loaded and add none of the new bytes, add WITH (changed_files = 'keep'). To load those too, give the file another name."
            .formatted(
                changed.getFirst().key(),
                table,
                changed.size() == 1 ? "" : ", and so have " + (changed.size() - 1) + " more"));
  }
}
