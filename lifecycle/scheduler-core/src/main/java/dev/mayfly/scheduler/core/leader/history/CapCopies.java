package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.SavedSpending;
import dev.mayfly.proto.SpendingCap;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.leader.context.Chores;
import dev.mayfly.scheduler.core.leader.context.LeaderContext;
import dev.mayfly.scheduler.core.state.jobs.Spending;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;

/**
 * Keeps a copy of the spending caps in the bucket. Each is named after a marker that followed its
 * caps, so a log that has reached that marker knows them, or later ones.
 */
public final class CapCopies {
  private static final int LONGEST_BYTES = 8 << 20;
  private static final Pattern KEY = Pattern.compile(Layout.CAPS + "\\d{12}-\\p{XDigit}+");
  private static final Effect.ListKeys LIST = new Effect.ListKeys(Layout.CAPS);

  private final LeaderContext context;
  private final Chores chores;
  private final Vouching vouching;
  private boolean due;
  private boolean busy;
  private long era = -1;

  public CapCopies(LeaderContext context, Chores chores, Vouching vouching) {
    this.context = context;
    this.chores = chores;
    this.vouching = vouching;
  }

  /** Call when the log has applied a cap. */
  public void changed() {
    due = true;
    tick();
  }

  /** An earlier leader may have died before its copy, and an accepted disk may have an old one. */
  public void tick() {
    if (busy || !vouching.trusted()) {
      return;
    }
    if (due || era != context.state.markers().era()) {
      due = false;
      busy = true;
      era = context.state.markers().era();
      chores.runForAll(
          LIST,
          listed -> {
            List<String> old = keysIn(listed);
            busy = !old.isEmpty() || !context.state.spending().caps().isEmpty();
            if (busy) {
              vouching.mark(() -> replace(old));
            }
          });
    }
  }

  private void replace(List<String> old) {
    SavedSpending caps = context.state.spending().save().toBuilder().clearAccounts().build();
    Effect.Put put =
        new Effect.Put(
            prefixOf(context.state.markers().floor()) + Long.toHexString(context.uniqueNumber()),
            CatalogObjects.encode(caps));
    Effect.StorageWork tidy = new Effect.BesideWitness(put.key(), new Effect.Delete(old));
    chores.runForAll(put, _ -> chores.runForAll(tidy, _ -> busy = false));
  }

  private static String prefixOf(long marker) {
    return String.format(Locale.ROOT, "%s%012d-", Layout.CAPS, marker);
  }

  private static List<String> keysIn(Event.ChoreResult listed) {
    return ((Event.Listed) listed).keys().stream().filter(KEY.asMatchPredicate()).toList();
  }

  /** Gives the log the disk's caps if they are the later ones, before it gives up its markers. */
  static void restore(
      LeaderContext context, DiskWitness witness, LossReport report, Runnable then) {
    witness.run(
        LIST,
        listed -> {
          List<String> keys = keysIn(listed);
          if (context.state.markers().isBlank()) {
            report.other(
                keys.isEmpty()
                    ? "today's spending, and any spending caps from before level 6, which the"
                        + " bucket does not hold"
                    : "today's spending, so that each cap can be spent again");
          }
          if (keys.isEmpty()) {
            then.run();
            return;
          }
          String key = keys.getLast();
          witness.run(
              new Effect.Get(key, LONGEST_BYTES),
              got -> {
                CatalogObjects.decode(((Event.Got) got).bytes(), SavedSpending.parser())
                    .ifPresentOrElse(
                        stored -> merge(context, key, stored, report),
                        () -> report.other("the spending caps in " + key + ", which is damaged"));
                then.run();
              });
        });
  }

  private static void merge(
      LeaderContext context, String key, SavedSpending copy, LossReport report) {
    Map<String, Double> logged = context.state.spending().caps();
    Map<String, Double> stored = new TreeMap<>();
    copy.getCapsList().stream()
        .filter(cap -> Double.isFinite(cap.getDollars()) && cap.getDollars() >= 0)
        .limit(Spending.MOST_CAPS)
        .forEach(cap -> stored.put(cap.getAnalyst(), cap.getDollars()));
    boolean storedAreLater = key.compareTo(prefixOf(context.state.markers().floor() + 1)) > 0;
    Set<String> analysts = new TreeSet<>(logged.keySet());
    analysts.addAll(stored.keySet());
    analysts.removeIf(analyst -> Objects.equals(logged.get(analyst), stored.get(analyst)));
    for (String analyst : analysts) {
      Double lost = (storedAreLater ? logged : stored).get(analyst);
      if (lost != null) {
        report.other(
            "an earlier spending cap of $%s for %s"
                .formatted(lost, analyst.equals(Spending.EVERYONE) ? "everyone" : analyst));
      }
      if (storedAreLater) {
        SpendingCap.Builder cap =
            SpendingCap.newBuilder().setAnalyst(analyst).setSetBy("accept-loss");
        Optional.ofNullable(stored.get(analyst)).ifPresent(cap::setDollars);
        context.propose(LogRecord.newBuilder().setSetCap(cap));
      }
    }
  }
}
