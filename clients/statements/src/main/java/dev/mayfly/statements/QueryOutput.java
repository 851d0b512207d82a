package dev.mayfly.statements;

import dev.mayfly.api.plan.Output;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.client.submit.Submission;
import dev.mayfly.statements.local.LocalRun;
import java.util.List;

/** How and where the job of a query writes its rows. */
public interface QueryOutput {
  Output write(Plan rows);

  Submission submission(String name, List<String> source, Submission.Transacting planning);

  /** Parquet, with the columns named as by {@link LocalRun#numbered}, since names may repeat. */
  record Parquet(String path) implements QueryOutput {
    @Override
    public Output write(Plan rows) {
      return LocalRun.asParquet(rows);
    }

    @Override
    public Submission submission(
        String name, List<String> source, Submission.Transacting planning) {
      return Submission.transacting(name, source, planning, path);
    }
  }
}
