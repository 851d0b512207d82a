package dev.mayfly.scheduler.core;

import static dev.mayfly.proto.WriteSpec.Action.GRANT;
import static dev.mayfly.proto.WriteSpec.Action.REVOKE;
import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.RightsRig.CY;
import static dev.mayfly.scheduler.core.TableRig.ROOT;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.core.state.catalog.GrantLists;
import dev.mayfly.testports.KnownBug;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Grants that were passed on before level 6, when none named its grantor. */
class EarlierGrantsTest {
  private final RightsRig sql = RightsRig.withATeam(TableRig.sealedAtLevelFive());

  @ParameterizedTest
  @MethodSource("dev.mayfly.scheduler.core.RightsRig#waysToPassOn")
  void theyEndWithTheirGrantorsRight(String held, String passed, String to) {
    sql.run(ROOT, sql.right(GRANT, held, "bo").setGrantOption(true));
    sql.run(BO, sql.right(GRANT, passed, to).setGrantOption(true));
    sql.run(ANA, creation("t").setId(sql.tables.entry("t").getId()));
    sql.run(ANA, sql.right(GRANT, "t", "di"));
    raise();
    sql.run(ANA, creation("other"));
    assertThat(readers()).containsExactly("bo", "cy", "di");

    sql.run(ROOT, sql.right(REVOKE, held, "bo"));

    assertThat(readers()).containsExactly("di");
  }

  @Test
  void aRevokeRightAfterTheRaiseWaitsForTheirGrantors() {
    sql.run(ANA, sql.right(GRANT, "t", "bo").setGrantOption(true));
    sql.run(BO, sql.right(GRANT, "t", "cy"));

    raiseAndRevokeFromBo();

    assertThat(readers()).isEmpty();
  }

  @Test
  void anOwnersGrantStaysIfAnotherOnlyAddedTheOption() {
    sql.run(ANA, sql.right(GRANT, "t", "bo").setGrantOption(true));
    sql.run(ANA, sql.right(GRANT, "t", "cy"));
    sql.run(BO, sql.right(GRANT, "t", "cy").setGrantOption(true));
    sql.run(CY, sql.right(GRANT, "t", "di"));

    raiseAndRevokeFromBo();

    assertThat(readers()).containsExactly("cy");
  }

  @Test
  void anOptionThatHasMovedToARoleStillCounts() {
    sql.run(ANA, sql.right(GRANT, "t", "bo").setGrantOption(true));
    sql.run(BO, sql.right(GRANT, "t", "cy"));
    sql.run(ROOT, sql.right(GRANT, "@team", "bo"));
    sql.run(ANA, sql.right(REVOKE, "t", "bo"));
    sql.run(ANA, sql.right(REVOKE, "t", "team"));
    sql.run(ANA, sql.right(GRANT, "t", "team").setGrantOption(true));
    raise();
    sql.rig.passSeconds(1);
    sql.run(ANA, creation("other"));
    assertThat(readers()).containsExactly("bo", "cy");

    sql.run(ROOT, sql.right(REVOKE, "@team", "bo"));

    assertThat(readers()).isEmpty();
  }

  @Test
  void aRevokeEndsWhatWasPassedOnWithAnOptionThatWasLostBeforeTheRaise() {
    grantAndLoseTheOption(sql, BO);

    raiseAndRevokeFromBo();

    KnownBug.shows(
        "l59-revoke-leaves-passed-on-grants",
        "Expecting empty",
        () -> assertThat(readers()).isEmpty());
  }

  /** Its copies are those of the history above, so no trace can end only one of the two grants. */
  @Test
  void anAdministratorsGrantStaysIfHeLostAnOptionThatHeDidNotNeed() {
    RightsRig twin = RightsRig.withATeam(TableRig.sealedAtLevelFive());
    grantAndLoseTheOption(twin, BO);
    grantAndLoseTheOption(sql, new Event.Caller("bo", true));
    assertThat(sql.rig.written).isNotEmpty().isEqualTo(twin.rig.written);

    raiseAndRevokeFromBo();

    assertThat(readers()).contains("cy", "di");
  }

  private static void grantAndLoseTheOption(RightsRig sql, Event.Caller bo) {
    sql.run(ANA, sql.right(GRANT, "t", "bo").setGrantOption(true));
    sql.run(bo, sql.right(GRANT, "t", "public"));
    sql.run(ANA, sql.right(REVOKE, "t", "bo").setGrantOption(true));
  }

  @Test
  void theRaiseItselfTakesNoRightAway() {
    sql.run(ANA, sql.right(GRANT, "t", "bo").setGrantOption(true));
    sql.run(BO, sql.right(GRANT, "t", "cy").setGrantOption(true));
    sql.run(ANA, sql.right(REVOKE, "t", "bo"));
    sql.run(CY, sql.right(GRANT, "t", "bo").setGrantOption(true));
    sql.run(ROOT, sql.right(GRANT, "t", "di"));

    raise();
    sql.rig.passSeconds(1);
    sql.run(ANA, creation("other"));

    assertThat(sql.rig.core.state().catalog().grantorsKnown()).isTrue();
    assertThat(readers()).containsExactly("bo", "cy", "di");
  }

  @Test
  void aGrantWhoseCopyIsLostIsNotPutDownToTheNextCommit() {
    sql.run(ANA, sql.right(GRANT, "t", "bo").setGrantOption(true));
    sql.run(ANA, sql.right(GRANT, "t", "cy"));
    String copy = CatalogObjects.copyKey(sql.rig.core.state().catalog().lastServed());
    sql.run(BO, sql.right(GRANT, "t", "di"));
    assertThat(sql.rig.objects.remove(copy)).isTrue();
    assertThat(sql.rig.objects.remove(CatalogObjects.spareOf(copy))).isTrue();

    raiseAndRevokeFromBo();

    assertThat(readers()).contains("cy").doesNotContain("bo");
  }

  @Test
  void aBackupFromBeforeTheRaiseKeepsThemAtARestore() {
    sql.run(ANA, sql.right(GRANT, "t", "bo").setGrantOption(true));
    sql.run(BO, sql.right(GRANT, "t", "cy"));
    CatalogRecord backup = sql.tables.entry("t");
    raise();
    sql.rig.passSeconds(1);
    sql.run(ANA, creation("other"));

    assertThat(GrantLists.narrowed(backup, sql.tables.entry("t")).getGrantsList())
        .containsExactlyInAnyOrderElementsOf(sql.tables.entry("t").getGrantsList())
        .anyMatch(grant -> grant.getGrantor().equals("bo"));
  }

  private void raise() {
    assertThat(sql.rig.core.state().catalog().grantorsKnown()).isFalse();
    sql.rig.sealsAsAtLevelFive = false;
    sql.rig.failOver();
  }

  private void raiseAndRevokeFromBo() {
    raise();
    sql.tables.define(ANA, sql.right(REVOKE, "t", "bo"));
    sql.rig.passSeconds(1);
  }

  private Stream<String> readers() {
    return Stream.of("bo", "cy", "di")
        .filter(user -> sql.mayRead(new Event.Caller(user, false), "t"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLossDoesNotHaveThemTracedAgain(boolean ofTheLog) {
    raise();
    sql.rig.passSeconds(1);
    sql.run(ANA, sql.right(GRANT, "t", "root").setGrantOption(true));
    sql.run(ROOT, sql.right(GRANT, "t", "cy"));
    if (ofTheLog) {
      sql.rig.loseLog();
    } else {
      sql.rig.markers.clear();
    }
    sql.rig.request(number -> new Event.Vouch(number, Event.Vouch.Kind.ACCEPT_LOSS));
    assertThat(sql.rig.core.state().catalog().era()).isPositive();
    sql.rig.passSeconds(1);

    sql.run(ANA, sql.right(REVOKE, "t", "root"));

    assertThat(readers()).containsExactly("cy");
  }
}
