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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges one user's requests against one state of the catalog.
 *
 * <p>An entry that a transaction names and the catalog lacks is no denial. A read of it is judged
 * against a catalog that still has it, and a write of it is a conflict.
 */
public final class Rights {
  /** The entries, all as of one place in the log. */
  public interface Catalog {
    @Nullable CatalogEntry byId(String id);

    @Nullable CatalogEntry byName(EntryName name);

    /**
     * As {@link #byName}, but in an attached catalog the narrowest entry around the name counts.
     */
    default @Nullable CatalogEntry governing(EntryName name) {
      return name.governors().stream()
          .flatMap(each -> Stream.ofNullable(byName(each)))
          .findFirst()
          .orElse(null);
    }

    /** What a materialized view's stored rows were made from. */
    List<RowSource> rowSourcesOf(String id);
  }

  private final Catalog catalog;
  private final ViewRights views;
  private final Principal user;

  public Rights(Catalog catalog, Caller caller) {
    this.catalog = new RememberedCatalog(catalog);
    this.views = new ViewRights(this.catalog);
    this.user = new Principal(this.catalog, caller.analyst(), caller.admin());
  }

  private Rights(Rights other, Principal user) {
    this.catalog = other.catalog;
    this.views = other.views;
    this.user = user;
  }

  /** Another user's rights. What either finds out about the catalog is not worked out again. */
  public Rights of(Caller other) {
    return new Rights(
        this,
        other.admin()
            ? new Principal(catalog, other.analyst(), true)
            : views.principal(other.analyst()));
  }

  /** Whether the user may know an entry's name and definition. */
  public boolean sees(CatalogEntry entry) {
    return entry.kind() == EntryKind.SCHEMA
        || entry.kind() == EntryKind.ROLE
        || entry.kind() == EntryKind.CATALOG
        || entry.kind() == EntryKind.ATTACHED_SCHEMA
        || hasAnyRightOn(entry);
  }

  public boolean hasAnyRightOn(CatalogEntry entry) {
    return user.hasAnyRightOn(entry) && denialOfName().isEmpty();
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
    if (isFirstGrant(writes)) {
      return denialOfName()
          .or(() -> denialToRead(transaction.reads(), null))
          .or(() -> denialToGrantWithin(writes.getLast()));
    }
    return denialOfName()
        .or(() -> denialToRead(transaction.reads(), renewed))
        .or(
            () ->
                transaction.writes().stream()
                    .flatMap(
                        write ->
                            denial(asRefresh(write, transaction).orElse(write))
                                .or(() -> denialToStore(write, transaction.reads(), renewed))
                                .or(() -> denialToHandOver(write, writes))
                                .or(() -> denialToHoldGrants(write, writes))
                                .stream())
                    .findFirst());
  }

  /** Why the user may not plan a change, if they may not. Its errors would tell of the rows. */
  public Optional<String> denial(CatalogRequest.Change change) {
    return Optional.ofNullable(catalog.governing(change.name()))
        .flatMap(entry -> denial(Write.commit(entry, change.privileges())));
  }

  /** Whether a transaction reads through views what the user may not read directly. */
  public boolean hidesSomethingIn(Transaction transaction) {
    List<Read> direct = transaction.reads().stream().map(Read::directly).toList();
    // The writes tell a refresh, which needs no right to its view's old rows, from a read of them.
    return !direct.equals(transaction.reads())
        && denial(new Transaction(direct, transaction.writes(), null)).isPresent();
  }

  /** Why the rows that a dropped view had stored are closed to the user, if they are. */
  public Optional<String> denialBehind(CatalogEntry view) {
    return views
        .closureOfQuery(view, user)
        .filter(_ -> !user.admin())
        .flatMap(closure -> denied(explain(view, closure.stale())));
  }

  /** Whether the user may grant a privilege on an entry that they do not own. */
  public boolean mayPassOn(Privilege privilege, String id) {
    CatalogEntry entry = catalog.byId(id);
    return entry != null && !user.controls(entry) && user.has(privilege, entry, true);
  }

  /** Whether a write grants what the user does not own. */
  public boolean passesOn(Write write) {
    CatalogEntry entry = entryOf(write);
    if (entry == null && write.name().catalog() != null) {
      // Its transaction makes the entry, but does not own what that stands for.
      entry = containerOf(write.name());
    }
    return write.action() == Write.Action.GRANT && entry != null && !user.controls(entry);
  }

  /** Whether the user could make this write, or change the rows of its table. */
  public boolean hasAPartIn(Write write) {
    CatalogEntry entry = entryOf(write);
    return entry == null
        ? write.id() == null
            && !write.name().name().isEmpty()
            && denialToTake(write.name()).isEmpty()
        : denial(write).isEmpty()
            || Stream.of(Privilege.INSERT, Privilege.UPDATE, Privilege.DELETE)
                .anyMatch(privilege -> user.has(privilege, entry, false));
  }

  private @Nullable CatalogEntry entryOf(Write write) {
    return write.id() == null ? null : catalog.byId(write.id());
  }

  /** Rights go by name, so such a user would have the role's. */
  private Optional<String> denialOfName() {
    return unless(
        user.admin()
            || catalog.byName(EntryName.ofRole(user.name().toLowerCase(Locale.ROOT))) == null,
        "has the name of a role, and so has no rights; an operator must give the user another"
            + " name");
  }

  /** A refresh that finds nothing changed has no stage. Unlike a comment, it reads entries. */
  private Optional<Write> asRefresh(Write write, Transaction transaction) {
    return Optional.ofNullable(entryOf(write))
        .filter(
            entry ->
                entry.kind() == EntryKind.MATERIALIZED_VIEW
                    && write.action() == Write.Action.ALTER
                    && transaction.writes().size() == 1
                    && !transaction.reads().isEmpty())
        .map(view -> Write.commit(view, List.of()));
  }

  private static @Nullable String renewedBy(Write write) {
    return write.action() == Write.Action.COMMIT || write.action() == Write.Action.ALTER
        ? write.id()
        : null;
  }

  /** Whoever refreshes a materialized view, its owner gets the rows. */
  private Optional<String> denialToStore(Write write, List<Read> reads, @Nullable String renewed) {
    CatalogEntry view = entryOf(write);
    if (view == null
        || view.kind() != EntryKind.MATERIALIZED_VIEW
        || (write.action() != Write.Action.COMMIT && !view.id().equals(renewed))
        || view.owner().equalsIgnoreCase(user.name())) {
      return Optional.empty();
    }
    return of(new Caller(view.owner(), false))
        .denialToRead(reads, view.id())
        .map(
            why ->
                "%s can't refresh %s for its owner: %s".formatted(user.name(), view.name(), why));
  }

  private Optional<String> denial(Write write) {
    CatalogEntry entry = entryOf(write);
    if (entry == null) {
      // An earlier write of its transaction may create the entry.
      return switch (write.action()) {
        case CREATE -> denialToCreate(write);
        case RENAME -> denialToTake(Objects.requireNonNullElse(write.newName(), write.name()));
        default -> Optional.empty();
      };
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

  /** An entry that the catalog lacks may be any of those that the transaction creates. */
  private Optional<String> denialToHandOver(Write write, List<Write> all) {
    return write.action() != Write.Action.SET_OWNER || entryOf(write) != null
        ? Optional.empty()
        : all.stream()
            .flatMap(other -> denialToSpeakFor(other.kind(), write.user()).stream())
            .findFirst();
  }

  /**
   * No right is asked for on an entry that its transaction creates. That is sound only for a new
   * table, and an attached one may be old.
   */
  private Optional<String> denialToHoldGrants(Write write, List<Write> all) {
    boolean holds =
        write.action() == Write.Action.CREATE
            && write.name().catalog() != null
            && (all.size() > 1 || write.kind() != EntryKind.ATTACHED_TABLE);
    return Optional.ofNullable(holds ? containerOf(write.name()) : null)
        .flatMap(container -> unless(user.controls(container), "does not own " + container.name()));
  }

  /** Whether they only give an attached schema or table an entry with no owner, and grant on it. */
  private boolean isFirstGrant(List<Write> writes) {
    if (writes.size() != 2) {
      return false;
    }
    Write entry = writes.getFirst();
    Write grant = writes.getLast();
    return entry.action() == Write.Action.CREATE
        && entry.id() == null
        && entry.name().catalog() != null
        && containerOf(entry.name()) != null
        && grant.action() == Write.Action.GRANT
        && grant.name().equals(entry.name())
        && !grant.privileges().isEmpty();
  }

  private Optional<String> denialToGrantWithin(Write grant) {
    return denialToUse(Objects.requireNonNull(containerOf(grant.name())), grant.privileges(), true);
  }

  private @Nullable CatalogEntry containerOf(EntryName name) {
    return name.containers().isEmpty() ? null : catalog.governing(name.containers().getFirst());
  }

  private Optional<String> denialToCreate(Write write) {
    return denialToTake(write.name())
        .or(() -> denialToSpeakFor(write.kind(), write.user()))
        .or(
            () ->
                denialToRead(views.named(write.viewReads()).stream().map(Read::of).toList(), null));
  }

  /** A role gets the rights of any user of its name, so only an administrator names one. */
  private Optional<String> denialToTake(EntryName name) {
    if (name.schema().isEmpty()) {
      return unless(
          user.admin(),
          "is no administrator, and so can't "
              + (name.namesARole() ? "name a role" : "attach a catalog"));
    }
    CatalogEntry schema = containerOf(name);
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
    if (user.admin()) {
      return Optional.empty();
    }
    Map<String, CatalogEntry> found = new LinkedHashMap<>();
    List<CatalogEntry> direct = new ArrayList<>();
    boolean allFound = true;
    for (Read read : reads) {
      CatalogEntry entry = catalog.byId(read.id());
      allFound &= entry != null;
      if (entry != null) {
        found.put(entry.id(), entry);
        if (!read.indirect()) {
          direct.add(entry);
        }
      }
    }
    Optional<String> denial =
        direct.stream()
            .flatMap(entry -> denialToOpen(entry, entry.id().equals(renewed)).stream())
            .findFirst();
    // If an entry has gone since the admission, it may be the view that led to the others.
    if (denial.isPresent() || !allFound) {
      return denial;
    }
    List<CatalogEntry> closed =
        found.values().stream().filter(entry -> !user.has(Privilege.SELECT, entry, false)).toList();
    Set<String> unreached = closed.isEmpty() ? Set.of() : views.unreached(direct, found.keySet());
    return closed.stream()
        .filter(entry -> unreached.contains(entry.id()))
        .findFirst()
        .flatMap(entry -> denialToUse(entry, List.of(Privilege.SELECT), false));
  }

  private Optional<String> denialToOpen(CatalogEntry entry, boolean renews) {
    return denialToUse(entry, List.of(Privilege.SELECT), false)
        .or(
            () ->
                views
                    .closureOfRows(entry)
                    .filter(_ -> !renews)
                    .or(() -> views.closureOfQuery(entry, user))
                    .flatMap(closure -> denied(explain(entry, closure.stale()))));
  }

  /** What a view reads may itself be a secret, so neither denial gives that away. */
  private String explain(CatalogEntry read, @Nullable CatalogEntry stale) {
    return stale == null
        ? "can't read %s, since a view's owner may not pass on all that it reads"
            .formatted(read.name())
        : "can't read %s until %s is refreshed, since a table or a view behind its rows has been dropped, replaced or renamed"
            .formatted(
                read.name(), sees(stale) ? stale.name() : "a materialized view that it reads");
  }

  private Optional<String> unless(boolean allowed, String problem) {
    return allowed ? Optional.empty() : denied(problem);
  }

  private Optional<String> denied(String problem) {
    return Optional.of(user.name() + " " + problem);
  }
}
