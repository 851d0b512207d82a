package dev.mayfly.statements.plan;

import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.SendNotes;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.tables.commit.Commit;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a late try from undoing newer work. It is refused if others have changed what it
 * overwrites, deletes, drops, renames or rolls back since the first send. Each try notes what it
 * found under the names that it writes, and hands on the notes of the first. Any other name is
 * judged by that try's place in the catalog.
 *
 * @param isLate whether it is a resume, or a send under a key that has failed
 * @param isOutdated whether some readings of its clock are out of date, which makes a try late too
 * @param origin holds the earlier tries' notes
 * @param sentAt stands for the first send where there is no note
 * @param refusal makes the message from what has happened, such as "t has been written"
 */
public record RetryGuard(
    boolean isLate,
    Predicate<List<String>> isOutdated,
    Map<String, String> origin,
    Instant sentAt,
    UnaryOperator<String> refusal,
    Place place) {
  /** What a name meant. The id is empty if it was free. */
  private record Found(String id, long version) {
    static Found parse(String text) {
      int at = text.indexOf('@');
      return new Found(text.substring(0, at), Long.parseLong(text.substring(at + 1)));
    }
  }

  /** The notes on some names, given the entries that have them. */
  public static Map<String, String> notesOn(List<EntryName> names, List<CatalogEntry> entries) {
    Map<String, String> notes = new LinkedHashMap<>();
    names.forEach(name -> notes.put(noteOf(name), "@0"));
    entries.forEach(
        entry -> notes.replace(noteOf(entry.name()), entry.id() + "@" + entry.version()));
    return notes;
  }

  /** The same, where the earlier tries have left none. */
  public Map<String, String> newNotesOn(List<EntryName> names, CatalogReader catalog) {
    // What a late try finds may be the newer work.
    if (origin.keySet().stream().anyMatch(name -> name.startsWith(SendNotes.FOUND))) {
      return Map.of();
    }
    Map<String, String> notes = notesOn(names, catalog.listed());
    notes.put(SendNotes.FOUND + SendNotes.PLACE, "@" + catalog.sequence());
    return notes;
  }

  private static String noteOf(EntryName name) {
    return SendNotes.FOUND + SendNotes.tagOf(name);
  }

  /**
   * What a table's commit stage is to spare, since only that knows which files go.
   *
   * @param inserts whether the try adds rows to it. An old clock does no harm to a DELETE alone
   */
  public Commit.@Nullable Spared sparedIn(
      CatalogEntry table, boolean inserts, List<String> clockReadings, CatalogReader catalog)
      throws IOException {
    if (!isLate && !(inserts && isOutdated.test(clockReadings))) {
      return null;
    }
    Found then = firstFound(table, catalog);
    // All rows of a table that has been made since are newer.
    long version = then.id().equals(table.id()) ? then.version() : 0;
    return new Commit.Spared(
        version,
        table.wentBackOnlyBefore(version),
        refusal.apply(table.name() + " has been written"));
  }

  /**
   * Checks the entries that a try takes away whole, and has its seal notice if they change.
   *
   * @param entries gives each by its id, as the try found it, or null if the try creates it
   * @throws SqlException if it would undo newer work
   */
  public Transaction checked(
      Transaction planned,
      Function<String, @Nullable CatalogEntry> entries,
      List<String> clockReadings,
      CatalogReader catalog)
      throws IOException {
    if (!isLate && !isOutdated.test(clockReadings)) {
      return planned;
    }
    List<Read> reads = new ArrayList<>(planned.reads());
    for (Write write : planned.writes()) {
      CatalogEntry entry = write.id() == null ? null : entries.apply(write.id());
      if (entry != null && takesAway(write, entry)) {
        requireAsFound(entry, catalog);
        if (entry.kind() == EntryKind.TABLE
            && reads.stream().noneMatch(read -> read.id().equals(entry.id()))) {
          reads.add(Read.of(entry));
        }
      }
    }
    return new Transaction(reads, planned.writes(), planned.key());
  }

  private static boolean takesAway(Write write, CatalogEntry entry) {
    return switch (write.action()) {
      case CREATE, DROP, RENAME -> true;
      case COMMIT -> entry.kind() == EntryKind.MATERIALIZED_VIEW;
      case ALTER, GRANT, REVOKE, SET_OWNER -> false;
    };
  }

  /** Comments, upkeep and a restore raise an entry's version too, and change no row. */
  private void requireAsFound(CatalogEntry entry, CatalogReader catalog) throws IOException {
    Found then = firstFound(entry, catalog);
    if (!then.id().equals(entry.id())) {
      throw place.error(
          SqlException.Code.TRANSACTION_CONFLICT,
          refusal.apply(entry.name() + " has been created or replaced"));
    } else if (then.version() != entry.version()
        && entry.kind().hasRows()
        && !catalog
            .table(entry)
            .hasTheRowsOf(then.version(), entry.wentBackOnlyBefore(then.version()))) {
      throw place.error(
          SqlException.Code.TRANSACTION_CONFLICT,
          refusal.apply(entry.name() + " has been written"));
    }
  }

  private Found firstFound(CatalogEntry entry, CatalogReader catalog) throws IOException {
    Found noted =
        Found.parse(
            origin.getOrDefault(
                noteOf(entry.name()),
                origin.getOrDefault(SendNotes.FOUND + SendNotes.REST, SendNotes.asOf(0))));
    if (!noted.id().equals(SendNotes.AS_OF)) {
      return noted;
    } else if (entry.kind() == EntryKind.ATTACHED_TABLE) {
      // Another engine may have changed what the name means, and have left no time of that.
      return new Found("", 0);
    }
    String place = origin.get(SendNotes.FOUND + SendNotes.PLACE);
    if (place != null
        && entry.namedAt() != null
        && entry.namedAt() > Found.parse(place).version()) {
      // The name meant something else then, or nothing.
      return new Found("", 0);
    }
    Instant time = noted.version() == 0 ? sentAt : Instant.ofEpochMilli(noted.version());
    return new Found(
        entry.id(),
        entry.kind().hasRows()
            ? catalog.table(entry).versionAt(time).orElse(entry.version())
            : entry.version());
  }
}
