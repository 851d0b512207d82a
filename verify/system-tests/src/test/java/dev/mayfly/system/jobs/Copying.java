package dev.mayfly.system.jobs;

import static dev.mayfly.api.dataflow.Term.column;

import dev.mayfly.api.dataflow.TableJob;
import dev.mayfly.api.dataflow.Term;
import dev.mayfly.api.plan.Output;
import java.io.IOException;
import java.util.List;

/** Appends the spots and ids of one table to another. The ids meet a DOUBLE on their way. */
public final class Copying implements TableJob {
  @Override
  public Output define(Tables tables, List<String> arguments) throws IOException {
    return tables
        .read(arguments.getFirst())
        .select(column("spots"), Term.when(column("id").isNull(), 0.0, column("id")).as("id"))
        .appendTo(arguments.getLast());
  }
}
