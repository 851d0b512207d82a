package dev.mayfly.chaos.check;

import dev.mayfly.chaos.history.Rows;
import dev.mayfly.chaos.jobs.LedgerJob;
import dev.mayfly.chaos.jobs.Work;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Each job's answer from a plain loop on one machine. */
final class Oracle {
  private Oracle() {}

  static Rows answer(Work work) {
    return Rows.of(
        switch (work.kind()) {
          case SHUFFLE, MERGE, WIDE_MERGE, FAILING_MERGE, STALLING_MERGE ->
              LongStream.range(0, work.totalRows()).mapToObj(i -> i + "," + work.value(i)).toList();
          case CHAIN -> chain(work);
          case LEDGER -> ledger(work);
        });
  }

  /** The file and line of each record that the job must set aside. */
  static Rows badRecords(Work work) {
    List<String> places = new ArrayList<>();
    for (int task = 0; work.kind() == Work.Kind.LEDGER && task < work.rows().size(); task++) {
      long first = work.firstId(task);
      for (int row = 0; row < work.rows().get(task); row++) {
        if (work.isDamaged(first + row)) {
          places.add(task + ".csv:" + (row + 2));
        }
      }
    }
    return Rows.of(places);
  }

  private static List<String> chain(Work work) {
    List<String> lines = new ArrayList<>();
    long id = 0;
    for (int rows : work.rows()) {
      long hash = 0;
      for (int i = 0; i < rows; i++, id++) {
        hash = hash * 31 + work.value(id);
        lines.add(id + "," + hash);
      }
    }
    return lines;
  }

  private static List<String> ledger(Work work) {
    long[] hashes = new long[Work.ACCOUNTS];
    long[] events = new long[Work.ACCOUNTS];
    Map<List<Long>, Long> totals = new HashMap<>();
    for (long id = 0, end = work.totalRows(); id < end; id++) {
      int account = (int) work.account(id);
      if (account < Work.ACCOUNTS - 1 && !work.isDamaged(id)) {
        events[account]++;
        long cost = work.value(id) * (account + 1);
        hashes[account] = (hashes[account] * 31 + cost) % LedgerJob.MODULUS;
        totals.merge(List.of((long) account, id / LedgerJob.BLOCK), hashes[account], Long::sum);
      }
    }
    List<String> lines = new ArrayList<>();
    totals.forEach(
        (key, total) ->
            lines.add(
                key.getFirst()
                    + ","
                    + key.getLast()
                    + ","
                    + total
                    + ","
                    + events[key.getFirst().intValue()]));
    return lines;
  }
}
