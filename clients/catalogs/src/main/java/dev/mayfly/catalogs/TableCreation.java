package dev.mayfly.catalogs;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.scheduler.api.catalog.Attachment;
import dev.mayfly.scheduler.api.catalog.CatalogListing;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.outside.OutsideTable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/**
 * One planning of CREATE TABLE in an attached catalog. The empty table is created at once, and the
 * statement's commit only makes its user the owner.
 */
public record TableCreation(AttachedChanges changes, Statement.CreateTable create, EntryName name) {
  private static final String LOCATION = "location";

  /** Lets a statement that is planned or sent again know the table that it has created. */
  private static final String CREATED_BY = "mayfly.created-by";

  /** Refuses such a statement where it is only to be planned. */
  public static void refuseToExplain(Statement statement) {
    if (statement instanceof Statement.CreateTable create && create.target().name().isAttached()) {
      throw create
          .target()
          .place()
          .error(
              Code.NOT_SUPPORTED,
              "CREATE TABLE in an attached catalog has no stages, and can't be explained");
    }
  }

  /** The statement's properties that every table can have. */
  public List<Statement.Property> properties() {
    return create.properties().stream()
        .filter(each -> !each.name().name().equals(LOCATION))
        .toList();
  }

  /** Creates a table of this definition, given the statement's words. */
  public List<Write> run(Table defined, List<String> words) throws IOException {
    Optional<String> location = location();
    var change = new CatalogRequest.Change(name.containers().getFirst(), List.of(Privilege.CREATE));
    CatalogListing found =
        changes.log().read(CatalogRequest.named(List.of(name)).changing(List.of(change)));
    if (found.find(name.governors().getLast()).isEmpty()) {
      throw create
          .target()
          .place()
          .error(Code.CATALOG_NOT_FOUND, "Catalog '" + name.catalog() + "' not found");
    }
    String sender =
        UUID.nameUUIDFromBytes((changes.user().name() + " " + words).getBytes(UTF_8)).toString();
    AttachedCatalogs catalogs = changes.catalogs();
    OutsideTable table = catalogs.ask(Remote.Kind.LOAD, name, found, null);
    if (table == null) {
      Attachment catalog = AttachedCatalogs.attachmentOf(name, found);
      String chosen =
          (location.isPresent() ? location : catalogs.newLocationOf(name, catalog)).orElse(null);
      if (chosen != null && !catalog.covers(AttachedChanges.prefixOf(chosen))) {
        throw new BadInputException(chosen + " lies under none of its catalog's prefixes.");
      }
      String request = defined.requestToCreate(name.name(), chosen, Map.of(CREATED_BY, sender));
      table = catalogs.ask(Remote.Kind.CREATE, name, found, request);
      // Another planning of this very statement may have been first.
      table = table == null ? catalogs.ask(Remote.Kind.LOAD, name, found, null) : table;
    }
    if (table == null
        || !sender.equals(table.property(CREATED_BY))
        || table.sequence() > 0
        || found.governing(name, table.uuid()).orElseThrow().name().equals(name)) {
      return AttachedChanges.skipped(create.target(), create.ifExists(), Code.TABLE_ALREADY_EXISTS);
    }
    requireUnderAPrefix(table);
    return List.of(
        Write.attach(name, Attachment.ofTable(table.uuid()), found.find(name).orElse(null)));
  }

  private Optional<String> location() {
    Optional<String> given =
        create.properties().stream()
            .filter(each -> each.name().name().equals(LOCATION))
            .map(each -> String.join(",", each.values()))
            .findFirst();
    if (given.isPresent() && !changes.user().trusted()) {
      throw create
          .target()
          .place()
          .error(Code.PERMISSION_DENIED, "Only a trusted user may name a location");
    }
    return given;
  }

  private void requireUnderAPrefix(OutsideTable table) {
    try {
      var _ = table.folder();
    } catch (BadInputException e) {
      throw new BadInputException(
          "The catalog has created %s under none of its prefixes, so Mayfly can't use it."
              .formatted(name),
          e);
    }
  }
}
