package dev.mayfly.simulation.check;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.TransactionSpec;
import dev.mayfly.proto.WriteSpec;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.simulation.job.Plan;
import dev.mayfly.simulation.job.TableHead;
import dev.mayfly.simulation.storage.Bucket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The catalog as a single machine would have it, after some transactions in turn.
 *
 * @param jobs those of the last commit, the one that it is named after first
 * @param tables by name. The schema has the empty one
 * @param spent by key
 * @param revoked the names of the tables on which the last commit has revoked the grant
 */
public record TableModel(
    List<String> jobs, Map<String, Table> tables, Map<String, Spent> spent, List<String> revoked) {
  static final TableModel EMPTY = new TableModel(List.of(""), Map.of(), Map.of(), List.of());

  /**
   * @param writers the jobs whose rows it holds
   * @param granted whether a user other than its owner may insert
   */
  public record Table(
      String id, long version, TableHead head, Set<String> writers, boolean granted) {}

  /**
   * @param written the ids of the tables to which its rows went
   */
  public record Spent(String job, String statementHash, List<String> written) {}

  /**
   * Whether a name has changed its meaning, or a table that the transaction relies on has moved.
   */
  boolean conflictsWith(TransactionSpec transaction) {
    for (WriteSpec write : transaction.getWritesList()) {
      Table table = tables.get(write.getName().getName());
      boolean reliedOn =
          write.getAction() == WriteSpec.Action.ALTER
              || transaction.getReadsList().stream()
                  .anyMatch(read -> read.getId().equals(write.getId()));
      if (!write.getId().equals(table == null ? "" : table.id())
          || (table != null && reliedOn && table.version() != write.getVersion())
          || (write.hasNewName() && tables.containsKey(write.getNewName().getName()))) {
        return true;
      }
    }
    return false;
  }

  boolean denies(JobAccount by) {
    return !by.plan.analyst().equals("ana")
        && tables.values().stream()
            .anyMatch(
                table ->
                    !table.granted()
                        && by.plan.spec().getTransaction().getWritesList().stream()
                            .anyMatch(write -> write.getId().equals(table.id())));
  }

  /** The job whose commit a statement under this key repeats, if it is not new or refused. */
  public Optional<String> repeatedBy(CommitKey key) {
    return Optional.ofNullable(spent.get(key.key()))
        .filter(commit -> commit.statementHash().equals(key.statementHash()))
        .filter(
            commit ->
                commit.written().stream()
                    .allMatch(
                        id ->
                            tables.values().stream()
                                .anyMatch(
                                    table ->
                                        table.id().equals(id)
                                            && table.writers().contains(commit.job()))))
        .map(Spent::job);
  }

  String job() {
    return jobs.getFirst();
  }

  /** A rider comes after the job that took it along, but shares its version. */
  TableModel after(JobAccount next, Set<String> files, boolean rides) {
    TransactionSpec transaction = next.plan.spec().getTransaction();
    Map<String, Table> after = new TreeMap<>(tables);
    List<String> written = new ArrayList<>();
    for (WriteSpec write : transaction.getWritesList()) {
      Table old =
          Objects.requireNonNullElse(
              after.remove(write.getName().getName()),
              new Table("", 0, TableHead.EMPTY, Set.of(), false));
      Table table =
          switch (write.getAction()) {
            case CREATE -> new Table(next.id + "-0", 1, TableHead.EMPTY, Set.of(), old.granted());
            case ALTER ->
                new Table(old.id(), old.version() + 1, TableHead.EMPTY, Set.of(), old.granted());
            case COMMIT ->
                new Table(
                    old.id(),
                    old.version() + (rides ? 0 : 1),
                    Plan.expires(write) ? TableHead.EMPTY : old.head(),
                    old.writers(),
                    old.granted());
            case GRANT, REVOKE ->
                new Table(
                    old.id(),
                    old.version(),
                    old.head(),
                    old.writers(),
                    write.getAction() == WriteSpec.Action.GRANT);
            default -> old;
          };
      if (write.getStaged()) {
        Set<String> writers = new TreeSet<>(table.writers());
        writers.add(next.id);
        Collection<String> added =
            written.isEmpty()
                ? files
                : next.segmentsOf(1).stream()
                    .filter(key -> key.endsWith(TableHead.OF_SECOND_TABLE))
                    .toList();
        table =
            new Table(
                table.id(), table.version(), table.head().with(added), writers, table.granted());
        written.add(table.id());
      }
      if (write.getAction() != WriteSpec.Action.DROP) {
        after.put((write.hasNewName() ? write.getNewName() : write.getName()).getName(), table);
      }
    }
    Map<String, Spent> keys = new TreeMap<>(spent);
    if (!transaction.getKey().isEmpty()) {
      keys.put(transaction.getKey(), new Spent(next.id, transaction.getStatementHash(), written));
    }
    return new TableModel(
        Stream.concat(jobs.stream().filter(_ -> rides), Stream.of(next.id)).toList(),
        after,
        keys,
        transaction.getWritesList().stream()
            .filter(write -> write.getAction() == WriteSpec.Action.REVOKE)
            .map(write -> write.getName().getName())
            .toList());
  }

  /**
   * Whether a catalog has exactly these tables, and a reader finds all their rows in the bucket.
   */
  public boolean matches(Entries entries, Bucket bucket) {
    return hasNamesOf(entries) && damagedAmong(entries, bucket).isEmpty();
  }

  public boolean hasNamesOf(Entries entries) {
    return entries.all().size() == tables.size()
        && entries.all().stream()
            .allMatch(
                entry -> {
                  Table table = tables.get(entry.getName().getName());
                  return table != null && table.id().equals(entry.getId());
                });
  }

  /** The ids of the entries in which a reader would not find the right rows. */
  public List<String> damagedAmong(Entries entries, Bucket bucket) {
    return entries.all().stream()
        .filter(CatalogRecord::hasHead)
        .filter(
            entry -> {
              TableHead head = Objects.requireNonNull(tables.get(entry.getName().getName())).head();
              return !bucket.get(entry.getHead().getKey()).equals(Optional.of(head.encode()))
                  || head.files().stream().anyMatch(file -> bucket.get(file).isEmpty());
            })
        .map(CatalogRecord::getId)
        .toList();
  }
}
