package dev.mayfly.cli.operate;

import dev.mayfly.cli.text.Amounts;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.scheduler.api.MemberStatus;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/** Compares the clocks of the schedulers' machines. */
final class ClockCheck {
  private static final long TOLERATED_MS = 5000;

  /** How far a member's clock is ahead of this machine's: at least, and at most. */
  record Lead(String member, long leastMs, long mostMs) {}

  private ClockCheck() {}

  /** Returns what it saw, or throws what is wrong. */
  static String of(SchedulerApi api, List<URI> members) throws IOException {
    List<Lead> leads = new ArrayList<>();
    for (URI url : members) {
      long askedAt = System.currentTimeMillis();
      try {
        MemberStatus member = api.member(url);
        Long time = member.machineMs();
        if (time != null) {
          leads.add(new Lead(member.name(), time - System.currentTimeMillis(), time - askedAt));
        }
      } catch (IOException silent) {
        // Another check reports that.
      }
    }
    return judge(leads);
  }

  static String judge(List<Lead> leads) throws IOException {
    for (Lead ahead : leads) {
      for (Lead behind : leads) {
        long skewMs = ahead.leastMs() - behind.mostMs();
        if (skewMs > TOLERATED_MS) {
          throw new IOException(
              Amounts.format(
                  "the clock of %s is %d s ahead of that of %s; synchronise them, as with NTP",
                  ahead.member(), skewMs / 1000, behind.member()));
        }
      }
    }
    return leads.size() < 2
        ? "there are no two schedulers to compare"
        : Amounts.format(
            "those of %d schedulers agree within %d s", leads.size(), TOLERATED_MS / 1000);
  }
}
