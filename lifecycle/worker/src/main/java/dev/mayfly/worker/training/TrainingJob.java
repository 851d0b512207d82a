package dev.mayfly.worker.training;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Measure;
import dev.mayfly.api.dataflow.On;
import dev.mayfly.api.dataflow.Order;
import dev.mayfly.api.dataflow.Term;
import dev.mayfly.api.plan.Aggregation;
import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.Exprs;
import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.Tuning;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.operators.planner.Planner;
import dev.mayfly.operators.planner.estimates.Costs;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A small copy of the usual job: scan CSV or Parquet, filter, join, aggregate, exchange and write.
 */
final class TrainingJob implements Catalog {
  private static final int CLICKS = 200_000;
  private static final int ACCOUNTS = 5_000;

  /** A location here is the end of its files' keys, since a task chooses where it writes. */
  private static final String COPY = ".parquet";

  private static final Schema CLICK =
      Schema.parse("account BIGINT, seen TIMESTAMP, url VARCHAR, spent DOUBLE");
  private static final Schema VIEW =
      Schema.parse(
          "account BIGINT, bytes BIGINT, url VARCHAR, app VARCHAR, day DATE, items INTEGER,"
              + " fee DECIMAL(12,2)");
  private static final Schema BILL =
      Schema.parse("id BIGINT, tier VARCHAR, price DECIMAL(12,2), since DATE");

  private final ObjectStore store;

  /** Writes the job's input. */
  TrainingJob(ObjectStore store) throws IOException {
    this.store = store;
    StringBuilder clicks = new StringBuilder("account,seen,url,spent\n");
    for (int i = 0; i < CLICKS; i++) {
      clicks.append(i % (1 + i % ACCOUNTS)).append(",2027-01-04 10:").append(10 + i % 50);
      clicks.append(":00,/page/").append(i % 97).append(',').append(i % 1000).append(".5\n");
    }
    StringBuilder bills = new StringBuilder("id,tier,price,since\n");
    for (int i = 0; i < ACCOUNTS; i++) {
      bills
          .append(i)
          .append(",tier")
          .append(i % 5)
          .append(',')
          .append(i)
          .append(".25,2026-03-01\n");
    }
    store.put("clicks.csv", clicks.toString().getBytes(UTF_8));
    store.put("bills.csv", bills.toString().getBytes(UTF_8));
  }

  /** Writes the Parquet that {@link #planInRounds} reads, with and without dictionaries. */
  TaskGraph planCopy() throws IOException {
    Term bytes = Term.column("account").times(Term.column("spent")).cast(Type.BIGINT);
    Output views =
        Dataflow.read("clicks.csv", CLICK)
            .select(
                Term.column("account"),
                bytes.as("bytes"),
                bytes.cast(Type.VARCHAR).as("url"),
                Term.column("url").as("app"),
                Term.column("seen").cast(Type.DATE).as("day"),
                bytes.modulo(50L).cast(Type.INTEGER).as("items"),
                Term.column("spent").cast(Type.decimal(12, 2)).as("fee"))
            .write("parquet");
    return Planner.plan(views, this);
  }

  /** A ranking from Parquet. Its join and its exchange are measured, as a large job's would be. */
  TaskGraph planInRounds() throws IOException {
    Output best =
        Dataflow.read(COPY, VIEW)
            .join(Dataflow.read("bills.csv", BILL), On.pair("account", "id"))
            .groupBy("tier", "app")
            .aggregate(
                Measure.count().as("views"),
                Measure.max(Term.column("url")).as("last"),
                Measure.sum(Term.column("bytes")).as("bytes"))
            .first(10, Order.descending("bytes"))
            .write("csv");
    return Planner.plan(best, this, Costs.AS_IF_LARGE);
  }

  /** The other everyday operators, on the same Parquet. */
  List<TaskGraph> planReports() throws IOException {
    List<TaskGraph> graphs = new ArrayList<>();
    for (Dataflow report :
        new TrainingReports(Dataflow.read(COPY, VIEW), Dataflow.read("bills.csv", BILL)).all()) {
      graphs.add(Planner.plan(report.write("parquet").tuned(new Tuning(2 << 20, 2)), this));
    }
    return graphs;
  }

  TaskGraph plan(Plan.JoinStrategy strategy) throws IOException {
    Expr known = Exprs.compare(Expr.Comparison.GREATER, Exprs.column(CLICK, 0), Exprs.literal(0L));
    Plan joined =
        new Plan.Join(
            new Plan.Filter(new Plan.Scan("clicks.csv", CLICK, Map.of()), known),
            new Plan.Scan("bills.csv", BILL, Map.of()),
            Plan.JoinKind.INNER,
            List.of(new Plan.JoinKey(Exprs.column(CLICK, 0), Exprs.column(BILL, 0), false)),
            Exprs.TRUE,
            strategy);
    Schema row = joined.schema();
    Plan totals =
        new Plan.Aggregate(
            joined,
            List.of(Exprs.column(row, 0), Exprs.column(row, 5), Exprs.column(row, 7)),
            List.of(
                Aggregation.of(Aggregation.Function.COUNT, Exprs.column(row, 2)),
                Aggregation.of(Aggregation.Function.MAX, Exprs.column(row, 1)),
                Aggregation.of(Aggregation.Function.SUM, Exprs.column(row, 3)),
                Aggregation.of(Aggregation.Function.SUM, Exprs.column(row, 6))),
            List.of("account", "tier", "since", "clicks", "last", "spent", "billed"));
    return Planner.plan(new Output(totals, "csv").tuned(new Tuning(2 << 20, 2)), this);
  }

  /** A dataflow with a function, which is read and run in other ways than a query. */
  TaskGraph planWithFunction() throws IOException {
    Output days =
        Dataflow.read("bills.csv", BILL)
            .filter(row -> row.get(0) != null)
            .groupBy(Term.column("id").dividedBy(7L).as("week"))
            .aggregate(Measure.sum(Term.column("id").times(Term.column("price"))).as("cost"))
            .write("csv");
    return Planner.plan(days, this);
  }

  @Override
  public List<InputFile> resolve(String location) throws IOException {
    return store.list("").stream()
        .filter(object -> object.key().endsWith(location))
        .map(object -> new InputFile(object.key(), object.size(), object.etag()))
        .toList();
  }

  @Override
  public InputStream read(InputFile file, long offset, long length) throws IOException {
    return store.read(file.key(), offset, length, file.etag());
  }

  @Override
  public int slots() {
    return 2;
  }
}
