package dev.mayfly.statements.plan;

import dev.mayfly.catalogs.reading.CatalogReader;
import dev.mayfly.catalogs.reading.CatalogSource;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.sql.script.SqlException.Code;
import dev.mayfly.sql.script.Statement;
import dev.mayfly.sql.script.Target;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Plans the changes of an entry that leave its head alone. */
final class EntryChanges {
  private final Binder binder;
  private final CatalogReader catalog;

  EntryChanges(Binder binder, CatalogReader catalog) {
    this.binder = binder;
    this.catalog = catalog;
  }

  Draft drop(Statement.Drop drop) throws IOException {
    Target target = drop.target();
    ResolvedNames names = binder.resolve(target);
    if (drop.ifExists() && names.find(target) == null) {
      return Draft.NOTHING;
    }
    CatalogEntry entry = names.require(target);
    List<CatalogEntry> contents = contentsOf(entry);
    if (!contents.isEmpty() && !drop.cascade()) {
      throw target
          .place()
          .error(
              Code.SCHEMA_NOT_EMPTY,
              "The schema "
                  + entry.name()
                  + " is not empty; CASCADE drops it with all that it holds");
    } else if (contents.size() >= Transaction.MOST_WRITES) {
      throw target
          .place()
          .error(
              Code.NOT_SUPPORTED,
              "CASCADE drops fewer than " + Transaction.MOST_WRITES + " tables and views");
    }
    return Draft.of(Stream.concat(contents.stream(), Stream.of(entry)).map(Write::drop).toList());
  }

  /** The seal checks again that a schema is left empty. */
  private List<CatalogEntry> contentsOf(CatalogEntry entry) throws IOException {
    return entry.kind() != EntryKind.SCHEMA
        ? List.of()
        : catalog.list(CatalogRequest.inSchema(entry.name().schema())).stream()
            .filter(each -> each.kind() != EntryKind.SCHEMA)
            .toList();
  }

  Draft rename(Statement.Rename rename) throws IOException {
    Target target = rename.target();
    ResolvedNames names = binder.resolve(target, rename.to());
    if (rename.ifExists() && names.find(target) == null) {
      return Draft.NOTHING;
    }
    CatalogEntry entry = names.require(target);
    EntryName newName = names.requireUsable(rename.to());
    if (names.find(newName) != null) {
      throw ResolvedNames.taken(rename.to());
    } else if (!contentsOf(entry).isEmpty()) {
      throw target
          .place()
          .error(
              Code.NOT_SUPPORTED,
              "Renaming a schema that is not empty is not supported; rename its tables into a new"
                  + " one");
    }
    return Draft.of(Write.rename(entry, newName));
  }

  Draft setOwner(Statement.SetOwner set) throws IOException {
    Target target = set.target();
    return target.name().isAttached() && target.kind() == Target.Kind.TABLE
        ? found(target, catalog.attachedChanges().handOver(UsedNames.nameOf(target), set.owner()))
        : Draft.of(Write.setOwner(binder.resolve(target).require(target), set.owner()));
  }

  Draft rights(Statement.Rights rights) throws IOException {
    Target target = rights.target();
    Set<Privilege> possible =
        target.kind() == Target.Kind.ROLE
            ? EnumSet.of(Privilege.MEMBER)
            : EnumSet.range(
                Privilege.SELECT, target.name().isSchema() ? Privilege.CREATE : Privilege.DELETE);
    List<Privilege> privileges =
        rights.privileges().isEmpty()
            ? List.copyOf(possible)
            : rights.privileges().stream().map(Privilege::valueOf).sorted().toList();
    if (!possible.containsAll(privileges)) {
      throw target.place().error(Code.NOT_SUPPORTED, "CREATE is a right on a schema");
    }
    String grantee = Objects.requireNonNullElse(rights.grantee(), CatalogSource.EVERYONE);
    Function<CatalogEntry, Write> change =
        entry ->
            rights.revokes()
                ? Write.revoke(entry, grantee, privileges, rights.grantOption())
                : Write.grant(entry, grantee, privileges, rights.grantOption());
    return target.name().isAttached()
        ? found(
            target,
            catalog.attachedChanges().rights(UsedNames.nameOf(target), rights.revokes(), change))
        : Draft.of(change.apply(binder.resolve(target).requireAnyKind(target)));
  }

  private static Draft found(Target target, Optional<List<Write>> writes) {
    return Draft.of(writes.orElseThrow(() -> ResolvedNames.missing(target.name(), target.place())));
  }
}
