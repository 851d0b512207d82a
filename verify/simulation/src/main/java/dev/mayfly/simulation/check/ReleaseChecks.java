package dev.mayfly.simulation.check;

import dev.mayfly.proto.Right;
import dev.mayfly.proto.StagedTable;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.storage.Bucket;
import dev.mayfly.simulation.world.Branch;
import dev.mayfly.simulation.world.Invariant;
import dev.mayfly.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A table's object goes only once it is released and no job reads it, and then it does go. */
public final class ReleaseChecks {
  private record Version(String id, long number) {}

  /** The number of the commit that released an object, and whether that dropped its table. */
  private record Release(int commit, boolean dropped) {}

  /** A commit has erased rows of an entry's versions below this one. */
  private record Cut(int commit, Version below, String droppedBy, boolean sparesInserts) {
    boolean takes(String id, long version) {
      return below.id().equals(id) && !id.isEmpty() && version < below.number();
    }
  }

  private final List<Cut> cuts = new ArrayList<>();
  private final World world;
  private final Accounts accounts;
  private final Bucket bucket;
  private final Map<Version, Set<String>> needs = new HashMap<>();
  private final Map<String, Set<String>> heads = new HashMap<>();
  private final Map<String, Release> released = new TreeMap<>();
  private final Set<String> begun = new HashSet<>();

  ReleaseChecks(World world, Accounts accounts, Bucket bucket) {
    this.world = world;
    this.accounts = accounts;
    this.bucket = bucket;
  }

  void sealed(int commit, JobAccount job, TableModel before, TableModel after, Entries entries) {
    for (WriteSpec write : job.plan.spec().getTransaction().getWritesList()) {
      if (Plan.expires(write)) {
        // Before level 6, the scheduler is not told whether an expiry takes any rows.
        boolean tells =
            job.tasks()
                .flatMap(task -> Stream.ofNullable(task.head))
                .flatMap(head -> head.getStaged().getTablesList().stream())
                .anyMatch(StagedTable::hasSurvivors);
        List<String> files =
            Objects.requireNonNull(before.tables().get(write.getName().getName())).head().files();
        if (!tells || !files.isEmpty()) {
          long version = Objects.requireNonNull(entries.byId(write.getId())).getVersion();
          cuts.add(new Cut(commit, new Version(write.getId(), version), "", tells));
        }
        Stream.concat(files.stream(), heads.getOrDefault(write.getId(), Set.of()).stream())
            .forEach(key -> released.putIfAbsent(key, new Release(commit, false)));
      } else if (entries.byId(write.getId()) == null) {
        cuts.add(
            new Cut(commit, new Version(write.getId(), Long.MAX_VALUE), job.plan.analyst(), false));
        needs.entrySet().stream()
            .filter(each -> each.getKey().id().equals(write.getId()))
            .flatMap(each -> each.getValue().stream())
            .forEach(key -> released.putIfAbsent(key, new Release(commit, true)));
      }
    }
    for (TableModel.Table table : after.tables().values()) {
      String head = Objects.requireNonNull(entries.byId(table.id())).getHead().getKey();
      if (job.sealed.contains(head)) {
        note(job, table, head);
      }
    }
  }

  private void note(JobAccount job, TableModel.Table table, String head) {
    Set<String> ownHeads = heads.computeIfAbsent(table.id(), _ -> new HashSet<>());
    Set<String> objects = new HashSet<>(table.head().files());
    objects.add(head);
    ownHeads.add(head);
    for (String key : job.sealed) {
      if (key.contains("/upload/")) {
        ownHeads.add(key);
        needs.put(new Version(table.id(), -table.version()), Set.of(key));
      } else if (key.endsWith(".released")) {
        objects.add(key);
      }
    }
    needs.put(new Version(table.id(), table.version()), objects);
  }

  /**
   * From its first task to its end, a job may read any object of the versions that it planned on.
   */
  void granted(JobAccount job, int served) {
    begun.add(job.id);
    readBy(job)
        .forEach(
            key -> {
              Invariant.NOTHING_NEEDED_IS_DELETED.require(
                  bucket.wasMadeDurable(key), () -> "job " + job.id + " runs without " + key);
              world.reachIf(isReleased(key, served), Branch.READER_OUTLIVED_A_RELEASE);
            });
  }

  private Stream<String> readBy(JobAccount job) {
    return job.plan.spec().getTransaction().getReadsList().stream()
        .flatMap(
            read ->
                needs
                    .getOrDefault(new Version(read.getId(), read.getVersion()), Set.of())
                    .stream());
  }

  /**
   * Whether a job's kept work holds up the erasure of rows that it may have read, by a served
   * commit other than its own user's drop. Nothing else excuses giving that work up before its
   * time.
   */
  boolean keepsErasedRows(JobAccount job, int served) {
    TransactionSpec transaction = job.plan.spec().getTransaction();
    return cuts.stream()
        .filter(cut -> cut.commit() <= served && !cut.droppedBy().equals(job.plan.analyst()))
        .anyMatch(
            cut ->
                transaction.getReadsList().stream()
                        .anyMatch(read -> cut.takes(read.getId(), read.getVersion()))
                    || transaction.getWritesList().stream()
                        .filter(
                            write ->
                                !cut.sparesInserts()
                                    || transaction.getWritesCount() > 1
                                    || !write.getPrivilegesList().equals(List.of(Right.INSERT)))
                        .anyMatch(write -> cut.takes(write.getId(), write.getVersion())));
  }

  /** Whether one of the first commits has released an object. */
  public boolean isReleased(String key, int commits) {
    Release release = released.get(key);
    return release != null && release.commit() <= commits;
  }

  boolean mayDelete(String key, int served) {
    Optional.ofNullable(released.get(key))
        .ifPresent(
            release ->
                world.reach(
                    release.dropped() ? Branch.DROPPED_FILE_DELETED : Branch.EXPIRED_FILE_DELETED));
    return isReleased(key, served)
        && accounts.all().stream()
            .filter(job -> (!job.state.ended() || job.keepsWork) && begun.contains(job.id))
            .flatMap(this::readBy)
            .noneMatch(key::equals);
  }

  /** The released objects that have not been deleted. */
  public List<String> remaining() {
    return released.keySet().stream().filter(bucket::wasMadeDurable).toList();
  }
}
