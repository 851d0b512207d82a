package dev.mayfly.system.attached;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.statements.Outcome;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.IcebergServer;
import dev.mayfly.system.fixture.OtherEngine;
import dev.mayfly.system.fixture.TestCluster;
import dev.mayfly.system.statements.Analyst;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.iceberg.ExpireSnapshots;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;

/**
 * A cluster with the catalog {@code lake}, which it reaches through a proxy, and another engine.
 */
final class Lake implements AutoCloseable {
  final TestCluster cluster;
  final IcebergServer server;
  final CatalogProxy proxy;
  final OtherEngine other;
  final Analyst sql;

  private final ExecutorService senders = Executors.newCachedThreadPool();

  Lake(TestCluster cluster) throws Exception {
    this.cluster = cluster;
    server = IcebergServer.beside(cluster);
    proxy = new CatalogProxy(server.url());
    try {
      other = new OtherEngine(cluster, server);
      sql = Analyst.inNewSchema(cluster, "own");
      sql.run(server.attaching("lake", proxy.url()));
    } catch (Exception e) {
      closeServers();
      throw e;
    }
  }

  /** Makes a table of one column, to which the other engine has added the row 0. */
  String create(String name) throws IOException {
    server
        .catalog()
        .createTable(
            TableIdentifier.of("db", name),
            new Schema(Types.NestedField.optional(1, "id", Types.LongType.get())));
    other.append(name, "0");
    return name;
  }

  /** Inserts a row under a key of its own. */
  Outcome.Finished load(String table, int id) throws Exception {
    return Eventually.get("the load has ended", startLoad(table, id));
  }

  Future<Outcome.Finished> startLoad(String table, int id) {
    return senders.submit(
        () ->
            sql.withKey(table + "/" + id)
                .run("INSERT INTO lake.db.%s (id) VALUES %d".formatted(table, id)));
  }

  /** Both engines read these rows and no others. */
  void assertRows(String table, String... ids) throws IOException {
    assertThat(other.rows(table)).containsExactly(ids);
    assertThat(sql.rows("SELECT id FROM lake.db." + table + " ORDER BY id")).containsExactly(ids);
  }

  long currentSnapshot(String table) {
    return other.table(table).currentSnapshot().snapshotId();
  }

  void moveTo(String table, long snapshot) {
    other.table(table).manageSnapshots().setCurrentSnapshot(snapshot).commit();
  }

  /** The other engine keeps only the current snapshot. */
  void expire(String table) {
    other
        .table(table)
        .expireSnapshots()
        .expireOlderThan(Long.MAX_VALUE)
        .cleanupLevel(ExpireSnapshots.CleanupLevel.NONE)
        .commit();
  }

  ObjectStore files() throws IOException {
    return cluster.store().bucket("lake");
  }

  /** The keys of what Mayfly has written among a table's files. */
  List<String> mayflysFiles(String table) throws IOException {
    return files().list("tables/db/" + table + "/data/mayfly-").stream()
        .map(ObjectInfo::key)
        .toList();
  }

  Command mayfly(Object... words) throws Exception {
    return Command.run(cluster.folder(), words);
  }

  private void closeServers() throws IOException {
    senders.shutdownNow();
    proxy.close();
    server.close();
    cluster.close();
  }

  @Override
  public void close() throws IOException {
    other.close();
    closeServers();
  }
}
