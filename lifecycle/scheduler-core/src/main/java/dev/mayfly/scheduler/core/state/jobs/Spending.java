package dev.mayfly.scheduler.core.state.jobs;

import dev.mayfly.proto.SavedAccount;
import dev.mayfly.proto.SavedSpending;
import dev.mayfly.proto.SpendingCap;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What each analyst's jobs have been billed for today, and the caps on that. The day is UTC's, by
 * the times in the records. No rule depends on any of it.
 */
public final class Spending {
  /** Accounts need no such bound: each is a user's, and lasts for a day. */
  public static final int MOST_CAPS = 20_000;

  /** Stands for every analyst who has no cap of their own. */
  public static final String EVERYONE = "";

  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  private final Map<String, Double> caps = new TreeMap<>();
  private final Map<String, SavedAccount.Builder> accounts = new TreeMap<>();
  private long day;

  public Optional<Double> capOf(String analyst) {
    return Optional.ofNullable(caps.getOrDefault(analyst, caps.get(EVERYONE)));
  }

  /** By analyst, in dollars. */
  public Map<String, Double> caps() {
    return Collections.unmodifiableMap(caps);
  }

  public LocalDate dateAt(long nowMs) {
    return LocalDate.ofEpochDay(Math.max(day, nowMs / DAY_MS));
  }

  /** It leaves out the leases that have yet to end. */
  public SavedAccount usedBy(String analyst, long nowMs) {
    SavedAccount.Builder account = nowMs / DAY_MS > day ? null : accounts.get(analyst);
    return account == null ? SavedAccount.getDefaultInstance() : account.build();
  }

  /** Those with an account or a cap of their own. */
  public SortedSet<String> analysts() {
    SortedSet<String> names = new TreeSet<>(accounts.keySet());
    names.addAll(caps.keySet());
    names.remove(EVERYONE);
    return names;
  }

  /**
   * A record of yesterday, from a leader whose clock lags, counts for today. An older one shows
   * that a clock was far ahead, and corrects the date but forgives nothing.
   */
  @ForRules
  public void advance(long atMs) {
    long stated = atMs / DAY_MS;
    if (stated > day) {
      accounts.clear();
    }
    if (stated > 0 && stated != day - 1) {
      day = stated;
    }
  }

  void count(String analyst, Tally tally, long amount) {
    if (amount <= 0) {
      return;
    }
    switch (tally) {
      case MEGABYTE_MILLIS ->
          of(analyst).setMegabyteMillis(sum(of(analyst).getMegabyteMillis(), amount));
      case INVOCATIONS -> of(analyst).setInvocations(sum(of(analyst).getInvocations(), amount));
      case STORAGE_READS -> of(analyst).setStorageReads(sum(of(analyst).getStorageReads(), amount));
      case STORAGE_WRITES ->
          of(analyst).setStorageWrites(sum(of(analyst).getStorageWrites(), amount));
      default -> {}
    }
  }

  /** A worker's count may be absurd, and must not wrap an account around. */
  private static long sum(long before, long amount) {
    return before + Math.min(amount, Long.MAX_VALUE - before);
  }

  private SavedAccount.Builder of(String analyst) {
    return accounts.computeIfAbsent(analyst, _ -> SavedAccount.newBuilder().setAnalyst(analyst));
  }

  /** Returns false if there is no room for another cap. */
  @ForRules
  public boolean set(SpendingCap cap) {
    if (!cap.hasDollars()) {
      caps.remove(cap.getAnalyst());
    } else if (caps.size() < MOST_CAPS || caps.containsKey(cap.getAnalyst())) {
      caps.put(cap.getAnalyst(), cap.getDollars());
    } else {
      return false;
    }
    return true;
  }

  public SavedSpending save() {
    SavedSpending.Builder saved = SavedSpending.newBuilder().setDay(day);
    caps.forEach(
        (analyst, dollars) ->
            saved.addCaps(SpendingCap.newBuilder().setAnalyst(analyst).setDollars(dollars)));
    accounts.values().forEach(saved::addAccounts);
    return saved.build();
  }

  @ForRules
  public void load(SavedSpending saved) {
    day = saved.getDay();
    saved.getCapsList().forEach(cap -> caps.put(cap.getAnalyst(), cap.getDollars()));
    saved
        .getAccountsList()
        .forEach(account -> accounts.put(account.getAnalyst(), account.toBuilder()));
  }
}
