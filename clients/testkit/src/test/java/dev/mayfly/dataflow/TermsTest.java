package dev.mayfly.dataflow;

import static dev.mayfly.api.dataflow.Term.call;
import static dev.mayfly.api.dataflow.Term.column;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.dataflow.Term;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** SQL's functions and join conditions in a Java job. */
class TermsTest {
  private final JobTester tester = new JobTester();
  private final Dataflow clicks =
      Dataflow.read("clicks/", Schema.parse("account INTEGER, seen TIMESTAMP, url VARCHAR"));
  private final Dataflow plans =
      Dataflow.read("plans/", Schema.parse("account BIGINT, seen DATE, until DATE, plan VARCHAR"));

  @BeforeEach
  void load() throws IOException {
    tester.put(
        "clicks/a.csv",
        """
        account,seen,url
        1,2027-01-04 23:30:00,/Shop/12
        1,2027-01-09 10:00:00,/shop/x
        2,2027-01-04 10:00:00,/help
        """);
    tester.put(
        "plans/a.csv",
        """
        account,seen,until,plan
        1,2027-01-01,2027-01-05,free
        1,2027-01-05,2027-02-01,paid
        2,2027-01-05,2027-02-01,trial
        """);
  }

  private List<String> run(Dataflow flow) throws IOException {
    return tester.withFaults(1).run(flow.write("csv").tuned(new Tuning(40, 2))).sortedLines();
  }

  @Test
  void aTermCallsTheFunctionsOfSql() throws IOException {
    Term url = call("lower", call("trim", call("concat", " ", column("url"))));
    Dataflow flow =
        clicks
            .filter(call("like", url, "/shop/%"))
            .select(
                call("strftime", call("convert_timezone", "Asia/Tokyo", column("seen")), "%d %H"),
                call("COALESCE", call("split_part", url, "/", -1).tryCast(Type.INTEGER), 0),
                call("date_diff", "day", "2027-01-01", column("seen")));
    assertThat(run(flow)).containsExactly("05 08,12,3", "09 19,0,8");
  }

  @Test
  void aWrongCallFailsAtOnce() {
    assertThatThrownBy(() -> clicks.select(call("lowre", column("url"))))
        .hasMessageContaining("no function 'lowre'");
    assertThatThrownBy(() -> clicks.select(call("lower", column("seen"))))
        .hasMessageContaining("In lower: Expected VARCHAR but got TIMESTAMP");
  }

  @Test
  void aConditionDecidesWhichRowsMatch() throws IOException {
    Term valid =
        column("left.seen")
            .atLeast(column("right.seen"))
            .and(column("left.seen").lessThan(column("until")));
    On byKey = On.columns("account").and(valid).and(column("account").greaterThan(0));
    On byTerm = On.condition(column("left.account").equalTo(column("right.account")).and(valid));
    for (On on :
        List.of(byKey, byKey.partitioned(), byKey.broadcast(), byTerm, byTerm.partitioned())) {
      assertThat(run(clicks.leftJoin(plans, on).select("url", "plan")))
          .containsExactly("/Shop/12,free", "/help,", "/shop/x,paid");
      assertThat(run(clicks.join(plans, on).select("plan"))).containsExactly("free", "paid");
      assertThat(run(clicks.antiJoin(plans, on).select("url"))).containsExactly("/help");
    }
    assertThat(
            run(
                clicks
                    .semiJoin(
                        plans, On.condition(column("left.seen").lessThan(column("right.seen"))))
                    .select("url")))
        .containsExactly("/Shop/12", "/help");
    assertThatThrownBy(() -> clicks.join(plans, On.condition(column("seen").isNull())))
        .hasMessageContaining("More than one column 'seen'");
  }

  @Test
  void aTimeThatIsFinerThanAMicrosecondIsRefused() {
    LocalDateTime time = LocalDateTime.of(2027, 1, 4, 10, 0, 0, 1);
    Map.of(
            "TIMESTAMP",
            time,
            "TIME",
            time.toLocalTime(),
            "TIMESTAMP WITH TIME ZONE",
            time.toInstant(ZoneOffset.UTC))
        .forEach(
            (type, value) ->
                assertThatThrownBy(() -> new Vector(Type.parse(type)).append(value))
                    .hasMessageContaining("over 6 digits"));
  }

  @Test
  void soIsOneWithMoreDigitsThanItsType() {
    LocalDateTime time = LocalDateTime.of(2027, 1, 4, 10, 0, 0, 100_000_000);
    new Vector(Type.TIMESTAMP.withPrecision(1)).append(time);
    assertThatThrownBy(() -> new Vector(Type.TIMESTAMP.withPrecision(0)).append(time))
        .hasMessageContaining("does not fit in TIMESTAMP(0)");
  }

  @Test
  void aFunctionCannotPassBrokenTextOffAsJson() {
    Dataflow rows = Dataflow.of(new Plan.Values(Schema.parse("a BIGINT"), List.of(Row.of(1L))));
    Plan broken =
        new Plan.FlatMap(
            rows.plan(),
            (_, out) -> out.accept(Row.of(List.of("1", "{\"a\":"))),
            Schema.parse("j ARRAY(JSON)"));
    assertThatThrownBy(() -> new JobTester().run(new Output(broken, "csv")))
        .hasMessageContaining("is not JSON");
  }

  @Test
  void aUnionRefusesANameInTwoPlaces() {
    Dataflow rows = Dataflow.of(new Plan.Values(Schema.parse("a BIGINT, b BIGINT"), List.of()));
    assertThatThrownBy(() -> rows.union(rows.select("b", "a")))
        .hasMessageContaining("the column b in different places");
  }
}
