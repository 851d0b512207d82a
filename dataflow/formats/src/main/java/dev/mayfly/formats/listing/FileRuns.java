package dev.mayfly.formats.listing;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.FileLister;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.file.FileKind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns listed files into {@link InputFile.Run runs}, and runs back into exactly those files. */
public final class FileRuns {
  /** A run costs its reader a listing, which S3 prices as a dozen reads. */
  private static final int LEAST_FILES = 32;

  private FileRuns() {}

  /** Puts a run in the place of each stretch of like files, among files that follow one another. */
  public static List<InputFile> gather(List<InputFile> page, Likeness likeness) {
    List<Likeness.@Nullable Kind> kinds = new ArrayList<>();
    for (int i = 0; i < page.size(); i++) {
      kinds.add(mayHaveACopy(page, i) ? null : likeness.kindOf(page.get(i)));
    }
    List<InputFile> gathered = new ArrayList<>();
    for (int from = 0, to; from < page.size(); from = to) {
      to = from + 1;
      while (to < page.size() && Objects.equals(kinds.get(from), kinds.get(to))) {
        to++;
      }
      if (kinds.get(from) == null || to - from < LEAST_FILES) {
        gathered.addAll(page.subList(from, to));
      } else {
        gathered.add(runOf(page.get(from - 1).key(), page.subList(from, to)));
      }
    }
    return gathered;
  }

  /**
   * A table that has both {@code a.csv} and {@code a.csv.gz} is refused, so such files must keep
   * their names. All that could be copies of one another lie between {@code a} and {@code a/}.
   */
  private static boolean mayHaveACopy(List<InputFile> page, int index) {
    String stem = FileKind.stem(page.get(index).key());
    return index == 0
        || index == page.size() - 1
        || isNear(stem, page.get(index - 1).key())
        || isNear(stem, page.get(index + 1).key());
  }

  private static boolean isNear(String stem, String key) {
    return key.startsWith(stem) && (key.equals(stem) || key.charAt(stem.length()) < '/');
  }

  private static InputFile runOf(String before, List<InputFile> files) {
    int[] fingerprints = new int[files.size()];
    FileDigest digest = FileDigest.EMPTY;
    for (int i = 0; i < files.size(); i++) {
      FileDigest own = FileDigest.of(files.get(i));
      fingerprints[i] = own.fingerprint();
      digest = digest.plus(own);
    }
    String first = files.getFirst().key();
    String folder = folderOf(first);
    return new InputFile(first, files.stream().mapToLong(InputFile::size).sum(), digest.toString())
        .standingFor(
            new InputFile.Run(
                before.startsWith(folder) ? before.substring(folder.length()) : "",
                files.getLast().key().substring(folder.length()),
                fingerprints));
  }

  private static String folderOf(String key) {
    return key.substring(0, key.lastIndexOf('/') + 1);
  }

  /** Where the files of a run lie. When it was listed, there were no others. */
  public static KeyRange rangeOf(InputFile entry) {
    InputFile.Run run = Objects.requireNonNull(entry.run());
    String folder = folderOf(entry.key());
    return new KeyRange(folder, folder + run.after(), folder + run.last());
  }

  /** The files that are in a run's range now. */
  public static List<InputFile> listAgain(InputFile entry, FileLister lister) throws IOException {
    List<InputFile> files = new ArrayList<>();
    for (KeyRange rest = rangeOf(entry); rest != null; ) {
      KeyRange.Page page =
          rest.firstPage(lister, files.isEmpty() ? entry.count() : FileLister.PAGE);
      files.addAll(page.files());
      rest = page.rest();
    }
    return files;
  }

  /**
   * Puts its files in the place of each chosen run. Files that have arrived since are left out.
   *
   * @throws BadInputException if one of them has changed or gone
   */
  public static List<InputFile> spellOut(
      List<InputFile> entries, Predicate<InputFile> chosen, FileLister lister) throws IOException {
    Predicate<InputFile> isDue = entry -> entry.run() != null && chosen.test(entry);
    List<InputFile> runs = entries.stream().filter(isDue).toList();
    if (runs.isEmpty()) {
      return entries;
    }
    var found = SideBySide.map(runs, run -> filesOf(run, lister)).iterator();
    List<InputFile> files = new ArrayList<>();
    entries.forEach(entry -> files.addAll(isDue.test(entry) ? found.next() : List.of(entry)));
    return files;
  }

  /** Asks for the time of each plain file that no listing has shown. */
  public static List<InputFile> withTimes(List<InputFile> files, FileLister lister)
      throws IOException {
    Predicate<InputFile> lacks =
        file -> file.modifiedMs() == 0 && file.run() == null && !file.isPublished();
    var found =
        SideBySide.map(
                files.stream().filter(lacks).toList(),
                file ->
                    lister.list(file.key(), "", 1).stream()
                        .filter(file::equals)
                        .findAny()
                        .orElse(file))
            .iterator();
    return files.stream().map(file -> lacks.test(file) ? found.next() : file).toList();
  }

  /** The fingerprints only choose among the files. The digest shows that the choice is right. */
  private static List<InputFile> filesOf(InputFile entry, FileLister lister) throws IOException {
    int[] fingerprints = Objects.requireNonNull(entry.run()).fingerprints();
    List<InputFile> files = new ArrayList<>();
    FileDigest digest = FileDigest.EMPTY;
    for (InputFile file : listAgain(entry, lister)) {
      FileDigest own = FileDigest.of(file);
      if (files.size() < fingerprints.length && own.fingerprint() == fingerprints[files.size()]) {
        files.add(file);
        digest = digest.plus(own);
      }
    }
    if (!digest.equals(FileDigest.of(entry))) {
      throw new BadInputException(
          "%s has changed or been deleted since the job was planned; run the job again"
              .formatted(
                  files.isEmpty() ? entry.key() : "the file after " + files.getLast().key()));
    }
    return files;
  }
}
