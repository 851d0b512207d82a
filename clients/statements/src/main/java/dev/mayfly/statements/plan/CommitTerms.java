package dev.mayfly.statements.plan;

import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Write;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a transaction tells the commit stage of each table about its other tables. */
public final class CommitTerms {
  /** The level from which a snapshot says what its statement has used. */
  private static final int LEVEL = 7;

  private CommitTerms() {}

  /**
   * The ids of the entries that it reads, and of those that it writes beside one.
   *
   * @param onlyAppends if not, that table counts too: an overwrite of no rows looks like an append
   */
  public static List<String> usedBeside(
      @Nullable String table,
      boolean onlyAppends,
      List<Read> reads,
      List<Write> writes,
      int level) {
    return level < LEVEL || table == null
        ? List.of()
        : Stream.concat(
                reads.stream().map(Read::id),
                idsIn(writes).stream().filter(id -> !(onlyAppends && id.equals(table))))
            .distinct()
            .toList();
  }

  public static List<String> idsIn(List<Write> writes) {
    return writes.stream().flatMap(write -> Stream.ofNullable(write.id())).distinct().toList();
  }
}
