package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Json.check;
import static dev.mayfly.scheduler.server.http.Json.required;

import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Head;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.scheduler.api.catalog.Write.Action;
import dev.mayfly.scheduler.core.catalog.ApiForms;
import dev.mayfly.scheduler.server.loop.RefusedException;
import java.nio.charset.StandardCharsets;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks the form of a transaction. Whether it fits the catalog is decided when it runs. */
final class SubmittedTransactions {
  private static final int KEY_CHARACTERS = 200;
  private static final int ID_CHARACTERS = 80;
  private static final int MOST_VIEW_READS = 100_000;
  private static final Pattern UPLOAD =
      Pattern.compile(Layout.uploadName("[0-9a-f]{64}") + "(\\.[A-Za-z0-9]{1,16}){0,4}");

  private SubmittedTransactions() {}

  static TransactionSpec encode(Transaction transaction) {
    for (Read read : list(transaction.reads(), "transaction.reads", Transaction.MOST_READS)) {
      word(read.id(), "a read's id", ID_CHARACTERS);
      Optional.ofNullable(read.name()).ifPresent(SubmittedTransactions::checkName);
    }
    Set<String> givenHeads = new HashSet<>();
    for (Write write : list(transaction.writes(), "transaction.writes", Transaction.MOST_WRITES)) {
      checkWrite(write);
      SubmittedAttachments.check(
          write,
          transaction); // The second would have to be based on a head that does not exist until the
      // seal.
      check(
          (write.action() != Action.ALTER && write.action() != Action.COMMIT)
              || givenHeads.add(write.id()),
          "a transaction may give " + write.name() + " only one new head");
    }
    if (transaction.writes().stream().mapToInt(write -> write.viewReads().size()).sum()
        > MOST_VIEW_READS) {
      throw new RefusedException(
          Refusal.Reason.TOO_LARGE,
          "the views that one transaction creates may name " + MOST_VIEW_READS + " tables in all");
    }
    Optional.ofNullable(transaction.key()).ifPresent(SubmittedTransactions::checkKey);
    return ApiForms.logged(transaction);
  }

  static void checkKey(CommitKey key) {
    word(key.key(), "the key", KEY_CHARACTERS);
    word(key.statementHash(), "statementHash", KEY_CHARACTERS);
  }

  private static void checkWrite(Write write) {
    Action action = required(write.action(), "a write's action");
    EntryKind shape = checkName(write.name());
    String what = action + " of " + write.name();
    list(write.viewReads(), "a write's viewReads", Transaction.MOST_READS)
        .forEach(SubmittedTransactions::checkName);
    var _ = list(write.privileges(), "a write's privileges", Privilege.values().length);
    if (action != Action.CREATE || write.id() != null) {
      word(write.id(), "the id in " + what, ID_CHARACTERS);
    }
    if (write.user() != null
        || EnumSet.of(Action.GRANT, Action.REVOKE, Action.SET_OWNER).contains(action)) {
      word(write.user(), "the user in " + what, EntryName.MOST_CHARACTERS);
    }
    Head head = write.head();
    check(
        head == null
            || (UPLOAD.matcher(required(head.key(), "a head's key")).matches() && head.size() >= 0),
        "the head in "
            + what
            + " must be named "
            + Layout.uploadName("SHA256.EXTENSION")
            + ", and have a size");
    check(write.rolledBackTo() == null || write.rolledBackTo() >= 0, "rolledBackTo is negative");
    list(write.sparedJobs(), "a write's sparedJobs", Transaction.MOST_WRITES)
        .forEach(job -> word(job, "a spared job", ID_CHARACTERS));
    check(
        write.newName() == null ? action != Action.RENAME : checkName(write.newName()) == shape,
        what + " needs a new name of the same form");
    if (action == Action.CREATE) {
      EntryKind kind = required(write.kind(), "the kind in " + what);
      boolean inSchema = kind.hasRows() || kind == EntryKind.VIEW || kind == EntryKind.EXTERNAL;
      check(
          shape == (inSchema ? EntryKind.TABLE : kind),
          write.name() + " is not the name of a " + kind);
      check(!inSchema || head != null || write.staged(), what + " needs a head");
    } else {
      check(
          (head != null) == (action == Action.ALTER),
          what + (head == null ? " needs a head" : " takes no head"));
      check(
          write.staged() == (action == Action.COMMIT),
          what + (write.staged() ? " can't be staged" : " must be staged"));
    }
  }

  /**
   * Returns the kind that it can name, or {@code TABLE} for anything in one of the cluster's
   * schemas.
   */
  static EntryKind checkName(@Nullable EntryName given) {
    EntryName name = required(given, "a name");
    boolean ofRole = required(name.schema(), "a name's schema").isEmpty();
    boolean ofSchema = required(name.name(), "a name's name").isEmpty();
    if (!ofRole) {
      word(name.schema(), "a schema's name", EntryName.MOST_CHARACTERS);
    }
    if (name.catalog() != null) {
      word(name.catalog(), "a catalog's name", EntryName.MOST_CHARACTERS);
      check(ofSchema || !ofRole, "a table of " + name.catalog() + " needs a schema");
    }
    if (!ofSchema || name.namesARole()) {
      word(name.name(), "a name", EntryName.MOST_CHARACTERS);
    }
    return name.catalog() != null
        ? EntryKind.ofAttached(name)
        : ofRole ? EntryKind.ROLE : ofSchema ? EntryKind.SCHEMA : EntryKind.TABLE;
  }

  /** The log would store half a character as a question mark, and so make two texts one. */
  static void word(@Nullable String value, String field, int most) {
    String text = Json.text(value, field, most);
    check(!text.isEmpty(), field + " is empty");
    check(StandardCharsets.UTF_8.newEncoder().canEncode(text), field + " has a broken character");
  }

  static <T> List<T> list(@Nullable List<T> given, String field, int most) {
    List<T> list = required(given, field);
    check(list.size() <= most, field + " may have " + most + " entries at most");
    check(list.stream().allMatch(Objects::nonNull), "an entry of " + field + " is missing");
    return list;
  }
}
