package dev.mayfly.fleetmodel.job;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.Speeds;
import java.io.InputStream;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/** The listings that the planner sees, of the seven days from {@code firstDay}. */
record Tables(Workload workload, int firstDay, int slots, Speeds speeds) implements Catalog {
  static final String CLICKS = "clicks/";
  static final int ACCOUNT_BYTES = 26;

  String query() {
    return """
    CREATE EXTERNAL TABLE clicks (
      ts BIGINT, account_id BIGINT, user_id BIGINT, url VARCHAR, bytes BIGINT, duration_ms BIGINT%s
    ) LOCATION 'clicks/';
    CREATE EXTERNAL TABLE billing (
      account_id BIGINT, plan VARCHAR, region VARCHAR, rate DECIMAL(8,4)
    ) LOCATION 'billing/';
    SELECT account_id, ts / 86400000 AS day,
           count(*) AS clicks, sum(bytes) AS bytes, sum(bytes * rate) AS cost
    FROM clicks JOIN billing USING (account_id) GROUP BY account_id, day
    """
        .formatted(isDaily() ? ", dt DATE" : "");
  }

  private boolean isDaily() {
    return workload.form().isAView();
  }

  @Override
  public List<InputFile> resolve(String location) {
    if (!location.equals(CLICKS)) {
      return List.of(
          new InputFile(location + "all.csv", (long) ACCOUNT_BYTES * workload.accounts(), "1"));
    }
    List<InputFile> files = new ArrayList<>();
    for (int day = firstDay; day < firstDay + Workload.DAYS; day++) {
      String start = CLICKS + (isDaily() ? "dt=" + LocalDate.ofEpochDay(day) + "/" : day + "-");
      for (long file = 0; file < workload.filesOfADay(); file++) {
        String key = "%s%07d.%s".formatted(start, file, workload.format().extension);
        files.add(new InputFile(key, workload.storedFileBytes(), "1"));
      }
    }
    return files;
  }

  /** The planner then does without the footers that it would have sampled. */
  @Override
  public InputStream read(InputFile file, long offset, long length) {
    throw new BadInputException("the model has no bytes of " + file.key());
  }
}
