package dev.mayfly.scheduler.core.rights;

import dev.mayfly.proto.RowSource;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.CatalogRequest;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Privilege;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.scheduler.core.Event.Caller;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges one user's requests against one state of the catalog.
 *
 * <p>An entry that a transaction names and the catalog lacks is no denial. A read of it was judged
 * when it was admitted, and a write of it is a conflict.
 */
public final class Rights {
  /** The entries, all as of one place in the log. */
  public interface Catalog {
    @Nullable CatalogEntry byId(String id);

    @Nullable CatalogEntry byName(EntryName name);

    /** What a materialized view's stored rows were made from. */
    List<RowSource> rowSourcesOf(String id);
  }

  /**
   * One step on the way through views.
   *
   * @param passedOn whether the rows go on to someone other than the reader
   */
  private record Reading(Principal reader, CatalogEntry entry, boolean passedOn) {}

  private record Source(String id, EntryName name) {}

  private final Catalog catalog;
  private final Principal user;
  private final Map<String, Principal> owners = new HashMap<>();

  public Rights(Catalog catalog, Caller caller) {
    this.catalog = new RememberedCatalog(catalog);
    this.user = new Principal(this.catalog, caller.analyst(), caller.admin());
  }

  /** Whether the user may know an entry's name and definition. */
  public boolean sees(CatalogEntry entry) {
    return entry.kind() == EntryKind.SCHEMA
        || entry.kind() == EntryKind.ROLE
        || (user.hasAnyRightOn(entry) && denialOfName().isEmpty());
  }

  /** Why the user may not ask for an entry by name, if they may not. */
  public Optional<String> denialToName(CatalogEntry entry) {
    return sees(entry)
        ? Optional.empty()
        : denialOfName().or(() -> denied("has no privilege on " + entry.name()));
  }

  /** Why the user may not run a transaction, if they may not. */
  public Optional<String> denial(Transaction transaction) {
    List<Write> writes = transaction.writes();
    String renewed = writes.size() == 1 ? renewedBy(writes.getFirst()) : null;
    return denialOfName()
        .or(() -> denialToRead(transaction.reads(), renewed))
        .or(
            () ->
                transaction.writes().stream()
                    .flatMap(
                        write ->
                            denial(write)
                                .or(() -> denialToStore(write, transaction.reads(), renewed))
                                .stream())
                    .findFirst());
  }

  /** Why the user may not plan a change, if they may not. Its errors would tell of the rows. */
  public Optional<String> denial(CatalogRequest.Change change) {
    return Optional.ofNullable(catalog.byName(change.name()))
        .flatMap(entry -> denial(Write.commit(entry, change.privileges())));
  }

  /** Rights go by name, so such a user would have the role's. */
  private Optional<String> denialOfName() {
    return unless(
        user.admin()
            || catalog.byName(EntryName.ofRole(user.name().toLowerCase(Locale.ROOT))) == null,
        "has the name of a role, and so has no rights; an operator must give the user another"
            + " name");
  }

  private static @Nullable String renewedBy(Write write) {
    return write.action() == Write.Action.COMMIT || write.action() == Write.Action.ALTER
        ? write.id()
        : null;
  }

  /** Whoever refreshes a materialized view, its owner gets the rows. */
  private Optional<String> denialToStore(Write write, List<Read> reads, @Nullable String renewed) {
    CatalogEntry view = write.id() == null ? null : catalog.byId(write.id());
    if (view == null
        || view.kind() != EntryKind.MATERIALIZED_VIEW
        || (write.action() != Write.Action.COMMIT && !view.id().equals(renewed))
        || view.owner().equalsIgnoreCase(user.name())) {
      return Optional.empty();
    }
    return new Rights(catalog, new Caller(view.owner(), false))
        .denialToRead(reads, view.id())
        .map(
            why ->
                "%s can't refresh %s for its owner: %s".formatted(user.name(), view.name(), why));
  }

  private Optional<String> denial(Write write) {
    CatalogEntry entry = write.id() == null ? null : catalog.byId(write.id());
    if (entry == null) {
      return write.action() == Write.Action.CREATE ? denialToCreate(write) : Optional.empty();
    }
    Optional<String> notOwner = unless(user.controls(entry), "does not own " + entry.name());
    return switch (write.action()) {
      case CREATE -> notOwner.or(() -> denialToCreate(write));
      case DROP, REVOKE -> notOwner;
      case ALTER -> notOwner.or(() -> denialToSpeakFor(entry.kind(), entry.owner()));
      case SET_OWNER -> notOwner.or(() -> denialToSpeakFor(entry.kind(), write.user()));
      case RENAME ->
          notOwner.or(
              () -> denialToTake(Objects.requireNonNullElse(write.newName(), write.name())));
      case COMMIT, GRANT ->
          write.privileges().isEmpty()
              ? notOwner
              : denialToUse(entry, write.privileges(), write.action() == Write.Action.GRANT);
    };
  }

  private Optional<String> denialToCreate(Write write) {
    return denialToTake(write.name())
        .or(() -> denialToSpeakFor(write.kind(), write.user()))
        .or(() -> denialToRead(named(write.viewReads()).stream().map(Read::of).toList(), null));
  }

  /** A role gets the rights of any user of its name, so only an administrator names one. */
  private Optional<String> denialToTake(EntryName name) {
    if (name.schema().isEmpty()) {
      return unless(user.admin(), "is no administrator, and so can't name a role");
    }
    CatalogEntry schema =
        name.name().isEmpty() ? null : catalog.byName(EntryName.ofSchema(name.schema()));
    return schema == null
        ? Optional.empty()
        : denialToUse(schema, List.of(Privilege.CREATE), false);
  }

  /** A view reads with its owner's rights, so nobody else may put a query under that name. */
  private Optional<String> denialToSpeakFor(@Nullable EntryKind kind, @Nullable String owner) {
    return unless(
        (kind != EntryKind.VIEW && kind != EntryKind.MATERIALIZED_VIEW)
            || owner == null
            || user.admin()
            || user.actsAs(owner),
        "can't define a view that reads with the rights of " + owner);
  }

  private Optional<String> denialToUse(
      CatalogEntry entry, List<Privilege> needed, boolean toGrant) {
    return needed.stream()
        .filter(privilege -> !user.has(privilege, entry, toGrant))
        .findFirst()
        .map(
            privilege ->
                "%s %s %s on %s"
                    .formatted(
                        user.name(), toGrant ? "may not grant" : "lacks", privilege, entry.name()));
  }

  /** A refresh counts its own view as read. That one, {@code renewed}, shows it no old rows. */
  private Optional<String> denialToRead(List<Read> reads, @Nullable String renewed) {
    Set<String> reached = new HashSet<>();
    Set<String> opened = new HashSet<>();
    boolean allFound = true;
    for (Read read : reads) {
      CatalogEntry entry = catalog.byId(read.id());
      allFound &= entry != null;
      if (entry != null && !read.indirect() && !user.admin()) {
        Optional<String> denial =
            denialToUse(entry, List.of(Privilege.SELECT), false)
                .or(() -> denialToOpen(entry, entry.id().equals(renewed), reached, opened));
        if (denial.isPresent()) {
          return denial;
        }
      }
    }
    // If an entry has gone since the admission, it may be the view that led to the others.
    return !allFound
        ? Optional.empty()
        : reads.stream()
            .filter(read -> !reached.contains(read.id()))
            .map(read -> Objects.requireNonNull(catalog.byId(read.id())))
            .flatMap(entry -> denialToUse(entry, List.of(Privilege.SELECT), false).stream())
            .findFirst();
  }

  /** It does not recurse, since users choose how deep their views go. */
  private Optional<String> denialToOpen(
      CatalogEntry first, boolean renews, Set<String> reached, Set<String> opened) {
    Deque<Reading> pending = new ArrayDeque<>(List.of(new Reading(user, first, false)));
    for (boolean showsRows = !renews; !pending.isEmpty(); showsRows = true) {
      Reading step = pending.pop();
      CatalogEntry entry = step.entry();
      // What a view reads may itself be a secret, so neither denial gives that away.
      if (!step.reader().has(Privilege.SELECT, entry, step.passedOn())) {
        return denied(
            "can't read %s, since a view's owner may not pass on all that it reads"
                .formatted(first.name()));
      }
      if (showsRows
          && entry.kind() == EntryKind.MATERIALIZED_VIEW
          && opened.add(entry.id() + " rows")
          && !leadsToItsSources(entry)) {
        return denied(
            "can't read %s until %s is refreshed, since a table or a view behind its rows has been dropped, replaced or renamed"
                .formatted(
                    first.name(),
                    sees(entry) ? entry.name() : "a materialized view that it reads"));
      }
      reached.add(entry.id());
      boolean passedOn = step.passedOn() || !step.reader().actsAs(entry.owner());
      if (opened.add(entry.id() + " " + passedOn)) {
        named(entry.viewReads())
            .forEach(inner -> pending.push(new Reading(ownerOf(entry), inner, passedOn)));
      }
    }
    return Optional.empty();
  }

  /**
   * Whether a materialized view's query still leads to the very entries that its last refresh read,
   * by the same names. Only then do the rights on that query say who may see the stored rows. A
   * dropped table's grants go with it, and a table that takes its name can't answer for its rows.
   */
  private boolean leadsToItsSources(CatalogEntry view) {
    Set<Source> unmet = new HashSet<>();
    catalog
        .rowSourcesOf(view.id())
        .forEach(each -> unmet.add(new Source(each.getId(), nameOf(each))));
    Set<EntryName> seen = new HashSet<>(view.viewReads());
    Deque<EntryName> pending = new ArrayDeque<>(seen);
    while (!pending.isEmpty()) {
      CatalogEntry entry = catalog.byName(pending.pop());
      if (entry == null || !unmet.remove(new Source(entry.id(), entry.name()))) {
        return false;
      }
      entry.viewReads().stream().filter(seen::add).forEach(pending::push);
    }
    return unmet.isEmpty();
  }

  private static EntryName nameOf(RowSource source) {
    return new EntryName(source.getName().getSchema(), source.getName().getName());
  }

  private Principal ownerOf(CatalogEntry entry) {
    return owners.computeIfAbsent(entry.owner(), name -> new Principal(catalog, name, false));
  }

  private List<CatalogEntry> named(List<EntryName> viewReads) {
    return viewReads.stream().map(catalog::byName).filter(Objects::nonNull).toList();
  }

  private Optional<String> unless(boolean allowed, String problem) {
    return allowed ? Optional.empty() : denied(problem);
  }

  private Optional<String> denied(String problem) {
    return Optional.of(user.name() + " " + problem);
  }
}
