package dev.mayfly.worker.training;

import static dev.mayfly.api.dataflow.Term.call;
import static dev.mayfly.api.dataflow.Term.column;

import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Measure;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.dataflow.Order;
import dev.mayfly.api.dataflow.Term;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;

/** Queries with the expressions and the kinds of join that most reports have. */
record TrainingReports(Dataflow views, Dataflow bills) {
  List<Dataflow> all() {
    return List.of(fees(), bestAccounts(), quietAccounts());
  }

  private Dataflow fees() {
    Term share = column("fee").times(Term.constant(100).minus(column("items")));
    return views
        .filter(
            column("day")
                .atLeast(LocalDate.of(2027, 1, 1))
                .and(column("fee").lessThan(new BigDecimal("900.00")))
                .and(column("app").notEqualTo("/page/1").or(column("items").atMost(5))))
        .groupBy(column("app"), call("year", column("day")).as("year"))
        .aggregate(
            Measure.sum(share).as("share"),
            Measure.average(column("fee")).as("usual"),
            Measure.sum(Term.when(column("items").equalTo(0), column("fee").plus(1), 0)).as("idle"))
        .select(column("app"), column("usual"), column("idle").dividedBy(column("share")))
        .orderBy(Order.descending("usual"), Order.ascending("app"));
  }

  private Dataflow bestAccounts() {
    return views
        .filter(call("like", column("url"), "%1%2%").not())
        .semiJoin(
            bills.filter(call("in", column("tier"), "tier1", "tier2")), On.pair("account", "id"))
        .groupBy(column("account"), call("substr", column("url"), 1L, 2L).as("start"))
        .aggregate(Measure.sum(column("fee")).as("fees"), Measure.min(column("day")).as("first"))
        .first(20, Order.descending("fees"));
  }

  private Dataflow quietAccounts() {
    Dataflow large = views.filter(column("bytes").greaterThan(4_000_000L));
    return bills
        .antiJoin(large, On.pair("id", "account"))
        .leftJoin(
            views,
            On.pair("id", "account").and(column("fee").lessThan(column("price"))).partitioned())
        .groupBy("id")
        .aggregate(Measure.count(column("bytes")).as("views"));
  }
}
