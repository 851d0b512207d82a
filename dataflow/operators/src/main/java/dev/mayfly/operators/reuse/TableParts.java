package dev.mayfly.operators.reuse;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.listing.FileDigest;
import dev.mayfly.operators.planner.PlanInputs;
import dev.mayfly.operators.table.NumberedScan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The files that a scan reads, cut into parts by their folders.
 *
 * @param depth how many levels of a folder name its part
 */
record TableParts(int depth, List<Part> parts) {
  /** With more folders than this, those of the deepest level share a part with their siblings. */
  static final int MOST = 20_000;

  /**
   * The files of one part.
   *
   * @param digest of those files, and of each condition that some row of them may fail. A window
   *     that has moved therefore leaves the days inside it as they were.
   * @param conditions of those conditions alone
   */
  record Part(String name, List<InputFile> files, String digest, String conditions) {
    long bytes() {
      return files.stream().mapToLong(InputFile::size).sum();
    }
  }

  static TableParts of(FilteredScan source, PlanInputs inputs) {
    List<InputFile> files = inputs.files(source.scan());
    int depth = depthOf(files);
    Function<InputFile, String> nameOf = file -> NumberedScan.partOf(folderOf(file), depth);
    Map<String, Set<String>> mayFail = new TreeMap<>();
    for (Expr condition : source.conditions()) {
      mayFail.put(
          Fingerprint.of(condition),
          inputs.filesThatMayFail(source.scan(), condition).stream()
              .map(InputFile::key)
              .collect(Collectors.toSet()));
    }
    List<Part> parts = new ArrayList<>();
    files.stream()
        .collect(Collectors.groupingBy(nameOf, TreeMap::new, Collectors.toList()))
        .forEach(
            (name, own) -> {
              List<String> conditions =
                  mayFail.entrySet().stream()
                      .filter(
                          each ->
                              own.stream().map(InputFile::key).anyMatch(each.getValue()::contains))
                      .map(Map.Entry::getKey)
                      .toList();
              FileDigest digest =
                  own.stream().map(TableParts::digestOf).reduce(FileDigest::plus).orElseThrow();
              List<?> identity = List.of(name, digest.toString(), conditions);
              parts.add(new Part(name, own, Fingerprint.of(identity), Fingerprint.of(conditions)));
            });
    return new TableParts(depth, parts);
  }

  /** As a worker sees it. A task's payload has the folders only of files that Mayfly wrote. */
  private static String folderOf(InputFile file) {
    return file.isPublished() || !file.folder().isEmpty()
        ? file.folder()
        : new InputFile(file.key(), 0, "").folder();
  }

  /** Users' own files may come as runs, which each listing may cut elsewhere, so these add up. */
  static FileDigest digestOf(InputFile file) {
    if (!file.isPublished() && file.amendments() == null) {
      return FileDigest.of(file);
    }
    // Each listing numbers the scopes in the order in which it happens to meet them.
    String whole =
        Fingerprint.of(
            file,
            value ->
                value instanceof Amendments.Keys keys
                    ? List.of(keys.file(), keys.origin(), keys.key(), keys.sequence())
                    : value);
    return FileDigest.of(new InputFile(file.key(), file.size(), whole));
  }

  private static int depthOf(List<InputFile> files) {
    List<String> folders = files.stream().map(TableParts::folderOf).distinct().toList();
    int deepest = folders.stream().mapToInt(each -> each.split("/", -1).length).max().orElse(0);
    return IntStream.iterate(deepest, depth -> depth - 1)
        .filter(
            depth ->
                folders.stream().map(each -> NumberedScan.partOf(each, depth)).distinct().count()
                    <= MOST)
        .findFirst()
        .orElseThrow();
  }

  long bytes() {
    return parts.stream().mapToLong(Part::bytes).sum();
  }
}
