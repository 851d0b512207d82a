package dev.mayfly.system.jobs;

import dev.mayfly.api.data.Row;
import dev.mayfly.api.dataflow.Dataflow;
import dev.mayfly.api.dataflow.Job;
import dev.mayfly.api.plan.Output;
import dev.mayfly.examples.NightlyJob;
import java.net.Socket;
import java.util.List;
import java.util.Map;

/** A job whose closure holds something that cannot be serialized. Argument: {@code CLICKS}. */
public final class SocketCapturingJob implements Job {
  private static final class Lookup implements Dataflow.RowPredicate {
    private static final long serialVersionUID = 1;

    /** Never connected. */
    private final Socket blocklistService = new Socket();

    @Override
    public boolean test(Row row) {
      return !blocklistService.isClosed();
    }
  }

  @Override
  public Output define(List<String> arguments) {
    return Dataflow.read(arguments.getFirst(), NightlyJob.CLICKS, Map.of("header", "false"))
        .filter(new Lookup())
        .write("csv");
  }
}
