package dev.mayfly.statements.transaction;

import dev.mayfly.client.submit.HeadUpload;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.Grant;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.TableName;
import dev.mayfly.tables.PrivateTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An entry as the steps of a transaction have left it so far.
 *
 * @param now its id and version are the stored ones, or made up if a step has created it
 * @param stored null if a step has created it
 * @param head the one that a step has given it, unless it is a table
 * @param table null unless it is a table that a step has used
 * @param onlyAppends whether plain inserts are all that has been done to its rows
 * @param inserts whether any step is an INSERT into it
 */
record PrivateEntry(
    CatalogEntry now,
    @Nullable CatalogEntry stored,
    @Nullable HeadUpload head,
    @Nullable PrivateTable table,
    boolean onlyAppends,
    boolean inserts) {
  static PrivateEntry of(CatalogEntry stored) {
    return new PrivateEntry(stored, stored, null, null, true, false);
  }

  String id() {
    return now.id();
  }

  boolean isTemporary() {
    return now.name().schema().equals(TableName.TEMPORARY);
  }

  PrivateEntry with(PrivateTable changed) {
    return new PrivateEntry(now, stored, head, changed, onlyAppends, inserts);
  }

  PrivateEntry with(HeadUpload changed) {
    return new PrivateEntry(now, stored, changed, table, onlyAppends, inserts);
  }

  PrivateEntry writtenBy(Statement.Change change) {
    boolean appends =
        change instanceof Statement.Copy
            || (change instanceof Statement.Insert insert && !insert.overwrites());
    return new PrivateEntry(
        now,
        stored,
        head,
        table,
        onlyAppends && appends,
        inserts || change instanceof Statement.Insert);
  }

  /** After a write that changes its name, its owner or its grants. */
  PrivateEntry after(Write write) {
    List<Grant> grants = new ArrayList<>(now.grants());
    boolean gives = write.action() == Write.Action.GRANT;
    for (Privilege privilege : write.privileges()) {
      String user = Objects.requireNonNull(write.user());
      boolean hadOption = grants.remove(new Grant(user, privilege, true));
      boolean had = grants.remove(new Grant(user, privilege, false)) || hadOption;
      if (gives || (had && write.grantOption())) {
        grants.add(new Grant(user, privilege, gives && (hadOption || write.grantOption())));
      }
    }
    var changed =
        new CatalogEntry(
            now.id(),
            Objects.requireNonNullElse(write.newName(), now.name()),
            now.kind(),
            write.action() == Write.Action.SET_OWNER
                ? Objects.requireNonNull(write.user())
                : now.owner(),
            now.version(),
            now.head(),
            grants,
            now.viewReads(),
            now.madeFromOutput(),
            now.namedAt());
    return new PrivateEntry(changed, stored, head, table, onlyAppends, inserts);
  }
}
