package dev.mayfly.scheduler.core;

import static dev.mayfly.proto.WriteSpec.Action.GRANT;
import static dev.mayfly.proto.WriteSpec.Action.REVOKE;
import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.RightsRig.CY;
import static dev.mayfly.scheduler.core.TableRig.ROOT;
import static dev.mayfly.scheduler.core.TableRig.creation;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.catalog.CommitStatus.Outcome;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A grant stands only while the user who passed it on could make it again. */
class PassedOnGrantsTest {
  private final RightsRig sql = RightsRig.withATeam(new TableRig());

  @ParameterizedTest
  @MethodSource("dev.mayfly.scheduler.core.RightsRig#waysToPassOn")
  void aRevokeTakesAwayWhatWasPassedOnForGood(String held, String passed, String to) {
    sql.run(ROOT, sql.right(GRANT, held, "bo").setGrantOption(true));
    sql.run(BO, sql.right(GRANT, passed, to).setGrantOption(true));
    sql.run(CY, sql.right(GRANT, passed, "bo").setGrantOption(true));
    sql.run(ANA, creation("t").setId(sql.tables.entry("t").getId()));
    assertThat(readers()).containsExactly(BO, CY);

    sql.run(ROOT, sql.right(REVOKE, held, "bo"));
    assertThat(readers()).isEmpty();

    sql.run(ROOT, sql.right(GRANT, held, "bo").setGrantOption(true));
    assertThat(readers()).containsExactly(BO);
  }

  @Test
  void revokingOnlyTheOptionEndsThemToo() {
    sql.run(ANA, sql.right(GRANT, "t", "bo").setGrantOption(true));
    sql.run(BO, sql.right(GRANT, "t", "cy"));

    sql.run(ANA, sql.right(REVOKE, "t", "bo").setGrantOption(true));

    assertThat(readers()).containsExactly(BO);
  }

  @Test
  void theOwnersOwnGrantOfTheSameRightStays() {
    sql.run(ANA, sql.right(GRANT, "t", "bo").setGrantOption(true));
    sql.run(BO, sql.right(GRANT, "t", "cy").setGrantOption(true));
    sql.run(ANA, sql.right(GRANT, "t", "cy"));

    sql.run(ANA, sql.right(REVOKE, "t", "bo"));

    assertThat(readers()).containsExactly(CY);
    assertThat(sql.outcomeOf(sql.tables.define(CY, sql.right(GRANT, "t", "bo"))))
        .isEqualTo(Outcome.DENIED);
  }

  private Stream<Event.Caller> readers() {
    return Stream.of(BO, CY).filter(user -> sql.mayRead(user, "t"));
  }
}
