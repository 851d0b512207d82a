package dev.mayfly.statements;

import dev.mayfly.client.RefusedException;
import dev.mayfly.client.http.CatalogApi;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.CommitKeyStatus;
import dev.mayfly.scheduler.api.catalog.CommitStatus;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.sql.script.Script;
import dev.mayfly.sql.script.SqlException;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.statements.plan.UsedNames;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Reads the keys that earlier releases have spent, which are kept for good. */
record EarlierKeys(CatalogApi api) {
  /**
   * A key's hash leaves out the declarations that its statement does not use, so those may be
   * mended. Before level 6 it had them all.
   */
  CommitKey of(String key, Script script) throws IOException {
    var withAll = new CommitKey(key, StatementHash.of(script));
    return script.words().equals(script.ownWords()) || isKnown(withAll, script)
        ? withAll
        : new CommitKey(key, StatementHash.of(script.settings(), script.ownWords()));
  }

  private boolean isKnown(CommitKey key, Script script) throws IOException {
    try {
      CommitKeyStatus known = api.key(key, UsedNames.writtenBy(script));
      return known.repeat() != null || known.running() != null;
    } catch (RefusedException e) {
      if (e.refusal().reason() != Refusal.Reason.CONFLICT) {
        throw e;
      }
      return !isOfAnother(e);
    }
  }

  private static boolean isOfAnother(RefusedException refusal) {
    return refusal.refusal().message().endsWith(CommitKeyStatus.ANOTHER_STATEMENT);
  }

  /**
   * Judges a file whose key is refused. Up to 0.6.0, each of its statements spent a key of its own.
   *
   * @return the last of their commits, if all have been made
   */
  CommitStatus repeatOf(FilePart file, RefusedException refusal) throws IOException {
    if (!file.isJoined() || !isOfAnother(refusal)) {
      throw refusal;
    }
    CommitStatus last = new CommitStatus(CommitStatus.Outcome.REPEAT, null, null, 0);
    List<Script> scripts = file.scripts().subList(0, file.end());
    List<Integer> missing = new ArrayList<>();
    for (int at = 0; at < scripts.size(); at++) {
      Script script = scripts.get(at);
      String key = Objects.requireNonNull(FilePart.keyAt(at, file.session().key()));
      try {
        CommitStatus commit = api.key(of(key, script), UsedNames.writtenBy(script)).repeat();
        if (commit == null) {
          missing.add(at);
        } else {
          last = commit;
        }
      } catch (RefusedException e) {
        if (!isForItsOwnDrops(e, script, scripts.subList(at, scripts.size()))) {
          throw e;
        }
      }
    }
    if (missing.isEmpty()) {
      return last;
    } else if (missing.getFirst() == 0) {
      throw refusal;
    }
    throw scripts
        .get(missing.getFirst())
        .place()
        .error(
            SqlException.Code.TRANSACTION_CONFLICT,
            "The key '%s' was spent on only a part of this file, and these of its statements are missing: %s. Send those under a new key"
                .formatted(
                    file.session().key(),
                    missing.stream()
                        .map(at -> String.valueOf(at + 1))
                        .collect(Collectors.joining(", "))));
  }

  /**
   * A spent key is refused once its table has gone, though the file itself may have taken it away.
   */
  private static boolean isForItsOwnDrops(
      RefusedException refusal, Script spent, List<Script> fromThere) {
    List<EntryName> removed =
        fromThere.stream()
            .flatMap(each -> each.steps().stream())
            .skip(1)
            .map(step -> (Statement.Change) step.statement())
            .filter(EarlierKeys::takesAway)
            .map(change -> UsedNames.nameOf(change.target()))
            .toList();
    long own =
        UsedNames.writtenBy(spent).stream()
            .filter(
                name ->
                    removed.contains(name) || removed.contains(EntryName.ofSchema(name.schema())))
            .count();
    return LongStream.rangeClosed(1, own)
        .mapToObj(CommitKeyStatus::tablesGone)
        .anyMatch(refusal.refusal().message()::endsWith);
  }

  private static boolean takesAway(Statement.Change change) {
    return switch (change) {
      case Statement.Drop _, Statement.Rename _ -> true;
      case Statement.CreateTable create -> create.ifExists() == Statement.IfExists.REPLACE;
      case Statement.CreateTableAs create -> create.ifExists() == Statement.IfExists.REPLACE;
      default -> false;
    };
  }
}
