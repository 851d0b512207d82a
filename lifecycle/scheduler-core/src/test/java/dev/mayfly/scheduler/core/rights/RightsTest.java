package dev.mayfly.scheduler.core.rights;

import static dev.mayfly.scheduler.api.catalog.Privilege.CREATE;
import static dev.mayfly.scheduler.api.catalog.Privilege.DELETE;
import static dev.mayfly.scheduler.api.catalog.Privilege.INSERT;
import static dev.mayfly.scheduler.api.catalog.Privilege.MEMBER;
import static dev.mayfly.scheduler.api.catalog.Privilege.SELECT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.RowSource;
import dev.mayfly.scheduler.api.catalog.CatalogEntry;
import dev.mayfly.scheduler.api.catalog.EntryKind;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Grant;
import dev.mayfly.scheduler.api.catalog.Read;
import dev.mayfly.scheduler.api.catalog.Transaction;
import dev.mayfly.scheduler.api.catalog.Write;
import dev.mayfly.scheduler.core.Event.Caller;
import dev.mayfly.scheduler.core.catalog.ApiForms;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each test says exactly which of four users may do a thing. An administrator may do them all. */
class RightsTest implements Rights.Catalog {
  private static final List<String> USERS = List.of("ana", "bo", "cy", "Dee");

  private final Map<String, CatalogEntry> entries = new HashMap<>();
  private final Map<String, List<RowSource>> rowSources = new HashMap<>();
  private final CatalogEntry sales = schema("sales", "ana");
  private final CatalogEntry orders = orders();
  private int lookUps;
  private int walks;

  @Override
  public CatalogEntry byId(String id) {
    return entries.get(id);
  }

  @Override
  public CatalogEntry byName(EntryName name) {
    lookUps++;
    return entries.get(name.schema() + "." + name.name());
  }

  @Override
  public List<RowSource> rowSourcesOf(String id) {
    walks++;
    return rowSources.get(id);
  }

  private CatalogEntry put(
      EntryName name, EntryKind kind, String owner, List<CatalogEntry> reads, Grant... grants) {
    var entry =
        new CatalogEntry(
            name.schema() + "." + name.name(),
            name,
            kind,
            owner,
            1,
            null,
            List.of(grants),
            reads.stream().map(CatalogEntry::name).toList());
    entries.put(entry.id(), entry);
    return entry;
  }

  private CatalogEntry schema(String name, String owner, Grant... grants) {
    return put(EntryName.ofSchema(name), EntryKind.SCHEMA, owner, List.of(), grants);
  }

  private CatalogEntry role(String name, Grant... members) {
    return put(EntryName.ofRole(name), EntryKind.ROLE, "root", List.of(), members);
  }

  private CatalogEntry orders(Grant... grants) {
    return put(new EntryName("sales", "orders"), EntryKind.TABLE, "ana", List.of(), grants);
  }

  private CatalogEntry view(String name, String owner, CatalogEntry reads, Grant... grants) {
    return put(new EntryName(owner, name), EntryKind.VIEW, owner, List.of(reads), grants);
  }

  private CatalogEntry materialized(String owner, CatalogEntry reads, Grant... grants) {
    rowSources.put(owner + ".stored", sourcesFrom(reads).toList());
    return put(
        new EntryName(owner, "stored"), EntryKind.MATERIALIZED_VIEW, owner, List.of(reads), grants);
  }

  private Stream<RowSource> sourcesFrom(CatalogEntry entry) {
    return Stream.concat(
        Stream.of(
            RowSource.newBuilder()
                .setId(entry.id())
                .setName(ApiForms.logged(entry.name()))
                .build()),
        entry.viewReads().stream().map(this::byName).flatMap(this::sourcesFrom));
  }

  private static Transaction refresh(CatalogEntry view, CatalogEntry table) {
    return new Transaction(
        List.of(Read.of(view), Read.of(table)), List.of(Write.commit(view, List.of())), null);
  }

  private Rights of(String user) {
    return new Rights(this, new Caller(user, user.equals("root")));
  }

  private List<String> allowed(Transaction transaction) {
    assertThat(of("root").denial(transaction)).isEmpty();
    return USERS.stream().filter(user -> of(user).denial(transaction).isEmpty()).toList();
  }

  private List<String> allowed(Write write) {
    return allowed(new Transaction(List.of(), List.of(write), null));
  }

  private List<String> readers(CatalogEntry entry, CatalogEntry... through) {
    return allowed(
        Transaction.reading(
            Stream.concat(Stream.of(Read.of(entry)), Stream.of(through).map(Read::throughView))
                .toList()));
  }

  @Test
  void eachPrivilegeAllowsOnlyItself() {
    orders(new Grant("bo", SELECT, false), new Grant("dee", INSERT, false));

    assertThat(readers(orders)).containsExactly("ana", "bo");
    assertThat(allowed(Write.commit(orders, List.of(INSERT)))).containsExactly("ana", "Dee");
    assertThat(allowed(Write.commit(orders, List.of(INSERT, DELETE)))).containsExactly("ana");
    assertThat(USERS)
        .filteredOn(user -> of(user).sees(byId(orders.id())))
        .containsExactly("ana", "bo", "Dee");
  }

  @Test
  void noGrantGivesAnOwnersRights() {
    schema("sales", "ana", new Grant("public", CREATE, true));
    orders(
        new Grant("bo", SELECT, true),
        new Grant("bo", INSERT, true),
        new Grant("bo", DELETE, true));

    assertThat(
            List.of(
                Write.drop(orders),
                Write.commit(orders, List.of()),
                Write.alter(orders, null),
                Write.setOwner(orders, "bo"),
                Write.rename(orders, new EntryName("sales", "mine")),
                Write.revoke(orders, "cy", List.of(SELECT), false),
                Write.create(orders.name(), EntryKind.TABLE, null, orders),
                Write.drop(sales)))
        .allSatisfy(write -> assertThat(allowed(write)).containsExactly("ana"));
  }

  @Test
  void onlyAGrantOptionPassesAPrivilegeOn() {
    orders(new Grant("bo", SELECT, true), new Grant("cy", SELECT, false));

    assertThat(allowed(Write.grant(orders, "dee", List.of(SELECT), false)))
        .containsExactly("ana", "bo");
    assertThat(allowed(Write.grant(orders, "bo", List.of(INSERT), false))).containsExactly("ana");
  }

  @Test
  void aGrantOnASchemaCoversItsTables() {
    schema("sales", "ana", new Grant("bo", SELECT, false), new Grant("cy", CREATE, false));

    assertThat(readers(orders)).containsExactly("ana", "bo");
    assertThat(of("cy").denialToName(orders)).contains("cy has no privilege on sales.orders");
    assertThat(allowed(Write.create(new EntryName("sales", "new"), EntryKind.TABLE, null, null)))
        .containsExactly("ana", "cy");
  }

  @Test
  void aRenameNeedsTheRightToCreateWhereItGoes() {
    schema("other", "bo");

    assertThat(allowed(Write.rename(orders, new EntryName("other", "orders")))).isEmpty();
  }

  @Test
  void othersReadAViewOnlyWhileItsOwnerMayGrantWhatItReads() {
    CatalogEntry view = view("some", "bo", orders, new Grant("cy", SELECT, false));

    orders(new Grant("bo", SELECT, true));
    assertThat(readers(view, orders)).containsExactly("bo", "cy");
    assertThat(readers(orders)).containsExactly("ana", "bo");
    orders(new Grant("bo", SELECT, false));
    assertThat(readers(view, orders)).containsExactly("bo");
    orders();
    assertThat(readers(view, orders)).isEmpty();
  }

  @Test
  void aSecondViewDoesNotLaunderTheFirst() {
    orders(new Grant("bo", SELECT, false));
    CatalogEntry inner = view("inner", "bo", orders);
    CatalogEntry outer = view("outer", "bo", inner, new Grant("public", SELECT, false));

    assertThat(readers(outer, inner, orders)).containsExactly("bo");
  }

  @Test
  void storedRowsAreClosedOnceTheirTableHasGone() {
    orders(new Grant("bo", SELECT, false), new Grant("cy", SELECT, false));
    var toAll = new Grant("public", SELECT, false);
    CatalogEntry direct = materialized("bo", orders, toAll);
    CatalogEntry throughAView = materialized("cy", view("some", "cy", orders), toAll);

    assertThat(readers(direct)).containsExactly("bo");
    assertThat(readers(throughAView)).containsExactly("cy");

    entries.remove(orders.id());

    assertThat(readers(direct)).isEmpty();
    assertThat(readers(throughAView)).isEmpty();
  }

  @Test
  void onlyThoseWhoSeeAMaterializedViewAreToldItsName() {
    CatalogEntry shown =
        view("shown", "ana", materialized("ana", orders), new Grant("bo", SELECT, false));
    Transaction query = Transaction.reading(List.of(Read.of(shown)));

    entries.remove(orders.id());

    assertThat(of("ana").denial(query).orElseThrow()).contains("until ana.stored is refreshed");
    assertThat(of("bo").denial(query).orElseThrow())
        .contains("is refreshed")
        .doesNotContain("ana.stored");
  }

  @Test
  void anAdministratorsRefreshStoresOnlyWhatTheOwnerMayRead() {
    Transaction ofBos = refresh(materialized("bo", orders), orders);

    assertThat(of("root").denial(ofBos)).isPresent();
    assertThat(allowed(refresh(materialized("root", orders), orders))).isEmpty();
    orders(new Grant("bo", SELECT, false));
    assertThat(allowed(ofBos)).containsExactly("bo");
  }

  @Test
  void aReadThatNoViewLeadsToNeedsItsOwnRight() {
    assertThat(allowed(Transaction.reading(List.of(Read.throughView(orders)))))
        .containsExactly("ana");
  }

  @Test
  void nobodyPutsAQueryUnderAnothersName() {
    schema("bo", "cy");
    CatalogEntry view = view("some", "bo", orders);

    assertThat(allowed(Write.setOwner(view, "ana"))).isEmpty();
    assertThat(allowed(Write.alter(view, null))).containsExactly("bo");
    assertThat(allowed(Write.create(view.name(), EntryKind.VIEW, null, view).ownedBy("ana")))
        .isEmpty();
    assertThat(allowed(Write.create(view.name(), EntryKind.VIEW, null, view)))
        .containsExactly("cy");
    assertThat(
            allowed(
                Write.create(view.name(), EntryKind.VIEW, null, view).reading(view.viewReads())))
        .isEmpty();
  }

  @Test
  void aSchemasOwnerMayRefreshAViewThatHasNotChanged() {
    schema("bo", "cy");
    orders(new Grant("bo", SELECT, true), new Grant("cy", SELECT, false));
    CatalogEntry view = materialized("bo", orders);
    Write confirmation = Write.alter(view, null);

    assertThat(allowed(new Transaction(refresh(view, orders).reads(), List.of(confirmation), null)))
        .containsExactly("bo", "cy");
    assertThat(allowed(confirmation)).containsExactly("bo");
  }

  @Test
  void aTeamOwnsThroughRolesThatMayFormACycle() {
    CatalogEntry team =
        role("team", new Grant("bo", MEMBER, true), new Grant("leads", MEMBER, false));
    role("leads", new Grant("cy", MEMBER, false), new Grant("team", MEMBER, false));
    schema("sales", "team");

    assertThat(allowed(Write.drop(orders))).containsExactly("ana", "bo", "cy");
    assertThat(allowed(Write.grant(team, "dee", List.of(MEMBER), false))).containsExactly("bo");
    assertThat(allowed(Write.create(EntryName.ofRole("ana"), EntryKind.ROLE, null, null)))
        .isEmpty();
  }

  /** Such a user can come only from the users file. */
  @Test
  void aUserWithARolesNameHasNoRights() {
    role("finance");

    assertThat(of("Finance").denial(Transaction.reading(List.of(Read.of(orders)))).toString())
        .contains("Finance has the name of a role");
  }

  @Test
  void manyReadersShareOneWalkThroughTheViews() {
    CatalogEntry stored = materialized("ana", orders);
    Rights shared = of("ana");

    for (int job = 0; job < 200; job++) {
      CatalogEntry top = view("v" + job, "ana", stored, new Grant("public", SELECT, false));
      assertThat(
              shared
                  .of(new Caller("user" + job, false))
                  .denial(Transaction.reading(List.of(Read.of(top)))))
          .isEmpty();
    }

    assertThat(walks).isOne();
  }

  @Test
  void viewsOfAnyDepthAreJudged() {
    CatalogEntry top = orders;
    for (int depth = 0; depth < 20_000; depth++) {
      top = view("v" + depth, "ana", top, new Grant("bo", SELECT, false));
    }

    assertThat(readers(top, orders)).containsExactly("ana", "bo");
    assertThat(allowed(Transaction.reading(entries.values().stream().map(Read::of).toList())))
        .containsExactly("ana");
    assertThat(lookUps).isLessThan(20 * entries.size());
  }
}
