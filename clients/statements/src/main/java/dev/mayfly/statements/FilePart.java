package dev.mayfly.statements;

import dev.mayfly.client.submit.Recipe;
import dev.mayfly.sql.script.Place;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.sql.script.Target;
import dev.mayfly.statements.plan.UsedNames;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One part of a file that commits or answers by itself.
 *
 * @param sql the whole file
 * @param received what all its parts take for the present
 * @param sentAt the earliest clock of the earlier sends that the file's keys have shown so far
 * @param scripts the file's statements and transactions
 * @param first the place of this part among those
 * @param end that of the next part. If it has several, they are one transaction under its key
 * @param session has this part's own key
 */
record FilePart(
    String sql,
    Instant received,
    AtomicReference<@Nullable Instant> sentAt,
    List<Script> scripts,
    int first,
    int end,
    Session session) {
  private static final String LATER = "later statements";
  private static final String JOINED = "joined";

  /** A text of one statement or transaction. */
  static FilePart only(String sql, Session session, Instant received) {
    return partsOf(sql, List.of(Script.read(sql, session.sql())), session, received).getFirst();
  }

  /** Under a key, all changes are one part, and only what can't be in a transaction follows. */
  static List<FilePart> all(String sql, Session session, Instant received) {
    return partsOf(sql, Script.readAll(sql, session.sql()), session, received);
  }

  private static List<FilePart> partsOf(
      String sql, List<Script> scripts, Session session, Instant received) {
    AtomicReference<@Nullable Instant> sentAt = new AtomicReference<>();
    int joined =
        session.key() == null
            ? 0
            : IntStream.range(0, scripts.size())
                    .filter(at -> canJoin(scripts.get(at)))
                    .max()
                    .orElse(-1)
                + 1;
    List<FilePart> parts = new ArrayList<>();
    for (int at = 0; at < scripts.size(); at = parts.getLast().end) {

      parts.add(
          new FilePart(
              sql,
              received,
              sentAt,
              scripts,
              at,
              Math.max(joined, at + 1),
              session.withKey(keyAt(at, session.key()))));
      refuseTemporaryTables(parts.getLast().script());
    }
    return parts;
  }

  /** Refuses upkeep among a file's changes. Such a file can only be a repeat of what 0.6.0 ran. */
  void requireUpkeepLast() {
    for (Script script : scripts.subList(first, end - 1)) {
      if (!canJoin(script)) {
        throw script
            .place()
            .error(
                SqlException.Code.NOT_SUPPORTED,
                "A file with a key is one transaction, and %s runs only after that has committed. Put it after all other changes"
                    .formatted(((Statement.Change) script.statement()).type()));
      }
    }
  }

  private static boolean canJoin(Script script) {
    return script.statement() instanceof Statement.Change change && !change.standsAlone();
  }

  /** The key of the statement at a place, if that commits by itself. */
  static @Nullable String keyAt(int place, @Nullable String key) {
    return key == null || place == 0 ? key : key + "#" + (place + 1);
  }

  /** A part may name only the temporary tables that it has made, which takes a transaction. */
  private static void refuseTemporaryTables(Script part) {
    boolean isTransaction = part.statement() instanceof Statement.Transaction;
    Set<TableName> own = new HashSet<>();
    for (Script step : isTransaction ? part.steps() : List.of(part)) {
      if (!step.settings().temporary().isEmpty()) {
        UsedNames.in(step).read().forEach(table -> requireOwn(table.name(), table.place(), own));
      }
      for (Target target : UsedNames.targetsOf(step.statement())) {
        if (isTransaction
            && (step.statement() instanceof Statement.CreateTable
                || step.statement() instanceof Statement.CreateTableAs)) {
          own.add(target.name());
        }
        requireOwn(target.name(), target.place(), own);
      }
    }
  }

  private static void requireOwn(TableName name, Place place, Set<TableName> own) {
    if (name.isTemporary() && !own.contains(name)) {
      throw place.error(
          SqlException.Code.NOT_SUPPORTED,
          "The temporary table %s lasts only as long as a transaction, and this statement is not in that. Only the changes of a file with a key, or those between BEGIN and COMMIT, can use it"
              .formatted(name));
    }
  }

  /** What says which part of a text a job was made from. */
  Map<String, String> origin() {
    Map<String, String> origin =
        new HashMap<>(Map.of(Recipe.SQL, sql, LATER, String.valueOf(scripts.size() - end)));
    if (isJoined()) {
      origin.put(JOINED, "");
    }
    return origin;
  }

  /** The part that a job was made from, if it was. */
  static Optional<FilePart> in(Map<String, String> origin) {
    String later = origin.get(LATER);
    String sql = origin.get(Recipe.SQL);
    if (later == null) {
      return Optional.empty();
    } else if (sql == null) {
      throw Recipes.tooLong();
    }
    Session stopped = SessionOrigin.in(origin).orElseThrow();
    List<Script> scripts = Script.readAll(sql, stopped.sql());
    int end = scripts.size() - Integer.parseInt(later);
    return Optional.of(
        new FilePart(
            sql,
            stopped.clock().instant(),
            new AtomicReference<>(),
            scripts,
            origin.containsKey(JOINED) ? 0 : end - 1,
            end,
            stopped.on(InstantSource.system())));
  }

  boolean isJoined() {
    return end - first > 1;
  }

  Script script() {
    return isJoined() ? Script.joined(scripts.subList(first, end)) : scripts.get(first);
  }

  /** The changes of the parts before it. */
  List<Script> earlierSteps() {
    return scripts.subList(0, first).stream().flatMap(each -> each.steps().stream()).toList();
  }

  FilePart receivedAt(Instant time) {
    return new FilePart(sql, time, sentAt, scripts, first, end, session);
  }
}
