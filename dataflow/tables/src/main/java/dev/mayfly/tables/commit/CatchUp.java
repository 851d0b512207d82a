package dev.mayfly.tables.commit;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.tables.metadata.TableFile;
import dev.mayfly.tables.scan.FileChoice;
import dev.mayfly.tables.scan.Wanted;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Judges what has been committed to a table since a transaction was planned. */
record CatchUp(Commit commit, NextHead next) {
  private static final String CHANGED = "had rows changed that the statement reads or replaces";

  /**
   * Looks for a conflict. If a compaction has taken files that the transaction removes, it gives
   * way: that part of it is undone. Another engine's compaction can't be, and so is a conflict if
   * it has taken a file whose rows the statement has changed.
   *
   * @param rewritten the keys of the files that it removes by name
   * @throws BadInputException if it would erase rows that it must spare
   */
  Optional<String> conflict(List<RowsUsed> uses, Set<String> rewritten) {
    requireSpared(uses);
    List<Wanted> wanted = uses.stream().flatMap(each -> each.reads().stream()).distinct().toList();
    FileChoice read = next.holding(wanted);
    List<FileChoice> replaced =
        uses.stream().map(each -> each.replaced(next)).filter(files -> !files.isEmpty()).toList();
    if (read.isEmpty() && replaced.isEmpty()) {
      return Optional.empty();
    }
    Conflicts since = Conflicts.since(commit.planned(), next.table(), next.allFiles()).orElse(null);
    if (since == null) {
      return Optional.of("was rolled back, or had its history expired");
    }
    List<String> written = commit.terms().besideLoads();
    Conflicts rivals = written.isEmpty() ? since : since.butForLoads(written);
    if (rivals.touch(read) || replaced.stream().anyMatch(rivals::touch)) {
      return Optional.of(CHANGED);
    } else if (next.isShared()) {
      return next.find(rewritten, wanted).size() == rewritten.size()
          ? Optional.empty()
          : Optional.of("had files compacted whose rows the statement changes");
    }
    Set<String> needed = new HashSet<>(rewritten);
    replaced.stream().flatMap(since::compactedAmong).map(TableFile::key).forEach(needed::add);
    return needed.isEmpty() || undoCompactions(since, needed)
        ? Optional.empty()
        : Optional.of(CHANGED);
  }

  private boolean undoCompactions(Conflicts since, Set<String> needed) {
    List<Wanted> all = List.of(Wanted.EVERYTHING);
    Change undone = since.compactionsOf(needed, next.holding(all));
    if (!identitiesOf(next.find(keysOf(undone.all()), all)).equals(identitiesOf(undone.added()))) {
      return false;
    } else if (!undone.isEmpty()) {
      next.replace(undone.undone(), Map.of());
    }

    return true;
  }

  private void requireSpared(List<RowsUsed> uses) {
    Commit.Spared spared = commit.terms().spared();
    if (spared != null
        && spared.version() != next.baseVersion()
        && !uses.stream()
            .map(each -> each.erased(next))
            .allMatch(files -> files.isEmpty() || SameRows.in(files, spared, next.start()))) {
      throw new BadInputException(spared.refusal());
    }
  }

  private static Set<String> identitiesOf(List<TableFile> files) {
    return files.stream().map(TableFile::identity).collect(Collectors.toSet());
  }

  static Set<String> keysOf(Stream<TableFile> files) {
    return files.map(TableFile::key).collect(Collectors.toSet());
  }
}
