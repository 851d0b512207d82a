package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Json.required;
import static dev.mayfly.scheduler.server.http.SubmittedTransactions.word;

import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.scheduler.api.catalog.Attachment;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.OutsideTarget;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.storage.BucketKey;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Checks what a transaction says of attached catalogs. */
final class SubmittedAttachments {
  private static final int MOST_PREFIXES = 100;
  private static final int MOST_CHARACTERS = 16 << 10;
  private static final int FOLDER_CHARACTERS = 700;
  private static final Pattern FOLDER = Pattern.compile("s3://[A-Za-z0-9][\\w.-]+/(\\P{Cntrl}*/)?");
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  private SubmittedAttachments() {}

  /** Checks the form of a write whose name is sound. */
  static void check(Write write, Transaction whole) {
    boolean attached = write.name().catalog() != null;
    Json.check(
        (write.attachment() != null) == (attached && write.action() == Write.Action.CREATE),
        "a write has an attachment exactly if it creates something in an attached catalog");
    Json.check(
        (write.outside() != null) == (attached && write.staged()),
        "a write names an outside table exactly if it commits to an attached catalog");
    Json.check(
        !attached
            || (write.head() == null
                && write.newName() == null
                && write.viewReads().isEmpty()
                && write.rolledBackTo() == null),
        write.name() + " is attached, and so has no head and can't be renamed");
    Attachment attachment = write.attachment();
    if (attachment != null) {
      check(attachment, EntryKind.ofAttached(write.name()));
    }
    OutsideTarget table = write.outside();
    if (table != null) {
      Json.check(
          whole.writes().size() == 1 && write.action() == Write.Action.COMMIT,
          "a statement that commits to another catalog's table can change nothing else");
      Json.check(
          SubmittedTransactions.checkName(table.name()) == EntryKind.ATTACHED_TABLE
              && table.name().governors().contains(write.name()),
          table.name() + " is no table in " + write.name());
      checkUuid(required(table.uuid(), "a table's uuid"));
      checkFolder(required(table.folder(), "a table's folder"));
    }
  }

  private static void check(Attachment attachment, EntryKind kind) {
    SubmittedTransactions.list(attachment.prefixes(), "a catalog's prefixes", MOST_PREFIXES)
        .forEach(SubmittedAttachments::checkFolder);
    int characters = String.join("", attachment.prefixes()).length();
    for (Map.Entry<String, String> property :
        required(attachment.properties(), "a catalog's properties").entrySet()) {
      word(property.getKey(), "a property's name", MOST_CHARACTERS);
      characters +=
          property.getKey().length() + required(property.getValue(), property.getKey()).length();
    }
    Json.check(
        characters <= MOST_CHARACTERS,
        "a catalog's prefixes and properties may have " + MOST_CHARACTERS + " characters in all");
    Json.check(
        kind == EntryKind.CATALOG ? !attachment.prefixes().isEmpty() : characters == 0,
        "an attached catalog needs prefixes, and nothing else has any");
    if (kind == EntryKind.ATTACHED_TABLE || attachment.uuid() != null) {
      checkUuid(required(attachment.uuid(), "a table's uuid"));
    }
  }

  static void checkUuid(String uuid) {
    Json.check(UUID.matcher(uuid).matches(), "a table's uuid is no UUID");
  }

  private static void checkFolder(String folder) {
    word(folder, "a prefix or a folder", FOLDER_CHARACTERS);
    Json.check(
        FOLDER.matcher(folder).matches() && !folder.contains("/../") && !folder.contains("/./"),
        "'" + folder + "' is not of the form s3://BUCKET/PATH/");
  }

  /**
   * Checks a plan of a sound form against the cluster. An output may be published at any path in
   * the cluster's bucket, so no prefix can be safe there.
   */
  static void requireFit(SubmitRequest plan, int level, Predicate<String> isOwnBucket) {
    for (Write write :
        Stream.ofNullable(plan.transaction()).flatMap(each -> each.writes().stream()).toList()) {
      Json.check(
          write.name().catalog() == null || level >= Attachment.LEVEL,
          "a catalog can be attached only from level " + Attachment.LEVEL);
      Json.check(
          write.outside() == null || plan.phase() == null,
          "a transaction of several statements can't write another catalog's table");
      for (String prefix :
          Objects.requireNonNullElse(write.attachment(), Attachment.NONE).prefixes()) {
        Json.check(
            !isOwnBucket.test(Objects.requireNonNull(BucketKey.parse(prefix)).bucket()),
            "the prefix "
                + prefix
                + " is in a bucket of the cluster's own, so no attached catalog may use it");
      }
    }
  }
}
