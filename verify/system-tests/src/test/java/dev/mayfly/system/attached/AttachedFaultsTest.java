package dev.mayfly.system.attached;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.catalogs.Connections;
import dev.mayfly.catalogs.sending.Courier;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.scheduler.api.catalog.Attachment;
import dev.mayfly.scheduler.api.catalog.EntryName;
import dev.mayfly.scheduler.api.catalog.Errand;
import dev.mayfly.scheduler.api.catalog.ErrandReport;
import dev.mayfly.scheduler.api.catalog.OutsideTarget;
import dev.mayfly.scheduler.api.catalog.Unsettled;
import dev.mayfly.statements.Outcome;
import dev.mayfly.system.attached.CatalogProxy.Answer;
import dev.mayfly.system.attached.CatalogProxy.Call;
import dev.mayfly.system.attached.CatalogProxy.Kind;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.util.JsonUtil;
import org.apache.iceberg.util.SnapshotUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whatever fails between the seal and the catalog's answer, a commit applies once, and no other is
 * lost.
 */
class AttachedFaultsTest {
  private static final List<String> GATEWAYS = List.of("gateway-1", "gateway-2");

  private static Lake lake;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    lake = new Lake(TestCluster.start(dir, spec -> spec.schedulers(3).gateways(2)));
  }

  @AfterAll
  static void stop() throws IOException {
    if (lake != null) {
      lake.close();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 409, 500, 400})
  void anErrorAfterApplyingDoublesNothingAndUndoesNoRival(int status) throws Exception {
    String table = lake.create("error" + status);
    Future<Call> struck =
        lake.proxy.once(
            table,
            Kind.COMMIT,
            call -> {
              assertThat(call.forward().status()).isEqualTo(200);
              lake.other.append(table, "2");
              return status == 0 ? Answer.NONE : Answer.error(status);
            });

    assertThat(lake.load(table, 1).repeat()).isFalse();
    assertThat(Eventually.get("the fault has fired", struck).forward().status()).isNotEqualTo(200);
    assertThat(lake.load(table, 1).repeat()).isTrue();
    lake.assertRows(table, "0", "1", "2");
  }

  @Test
  void aLateCopyDoesNotUndoARollBack() throws Exception {
    String table = lake.create("undone");
    long before = lake.currentSnapshot(table);
    Future<Call> sent = lake.proxy.once(table, Kind.COMMIT, Call::forward);
    lake.load(table, 1);

    lake.moveTo(table, before);
    assertThat(sent.get().forward().status()).isNotEqualTo(200);
    lake.expire(table);
    assertThat(sent.get().forward().status()).isNotEqualTo(200);
    lake.assertRows(table, "0");
  }

  @Test
  void aRequestThatARollBackBlocksIsEndedBeforeAnotherIsMade() throws Exception {
    String table = lake.create("blocked");
    long first = lake.currentSnapshot(table);
    lake.other.append(table, "2");
    long parent = lake.currentSnapshot(table);
    Future<Call> held =
        lake.proxy.once(
            table,
            Kind.COMMIT,
            _ -> {
              lake.moveTo(table, first);
              return Answer.error(504);
            });

    lake.load(table, 1);
    long ours = lake.currentSnapshot(table);
    lake.assertRows(table, "0", "1");
    assertThat(lake.other.table(table).snapshots())
        .anyMatch(each -> each.summary().containsKey("mayfly.empty"));

    lake.moveTo(table, parent);
    assertThat(Eventually.get("the fault has fired", held).forward().status()).isNotEqualTo(200);
    lake.moveTo(table, ours);
    lake.assertRows(table, "0", "1");
  }

  @Test
  void thePropertyShowsACommitWhoseSnapshotHasExpired() throws Exception {
    String table = lake.create("expired");
    Future<Call> struck =
        lake.proxy.once(
            table,
            Kind.COMMIT,
            call -> {
              var _ = call.forward();
              lake.other.append(table, "2");
              lake.expire(table);
              return Answer.NONE;
            });

    lake.load(table, 1);
    Eventually.get("the fault has fired", struck);
    lake.assertRows(table, "0", "1", "2");
  }

  @Test
  void aHiddenOutcomeKeepsItsFilesAndItsKeyUntilAnAdministratorDecides() throws Exception {
    String table = lake.create("hidden");
    var hiding = new ReentrantLock();
    var hidden = new AtomicBoolean();
    // No other gateway may look while the other engine is at work.
    lake.proxy.follow(
        table,
        call -> {
          hiding.lock();
          try {
            if (call.kind() == Kind.COMMIT && !hidden.getAndSet(true)) {
              lake.other.append(table, "2");
              lake.other.append(table, "3");
              lake.expire(table);
            }
            return call.forward();
          } finally {
            hiding.unlock();
          }
        });
    Future<Outcome.Finished> load = lake.startLoad(table, 1);
    Unsettled request =
        Eventually.until(
                "the outcome is hidden",
                () -> lake.cluster.client().api().catalog().unsettled(),
                all -> all.stream().anyMatch(each -> each.waitsFor().contains("must decide")))
            .getFirst();
    List<String> files = lake.mayflysFiles(table);

    assertThat(lake.cluster.client().api().status(request.job()).waitingFor())
        .contains("mayfly settle");
    assertThat(lake.mayfly("settle").assertSucceeded())
        .contains(request.name(), "lake.db.hidden", "hidden/1");
    lake.mayfly("cancel", request.job()).assertFailedWith("too late");
    lake.mayfly("settle", "--applied", "another").assertFailedWith("no unsettled request");
    lake.mayfly("settle", "--not-applied", request.name()).assertSucceeded();

    assertThatThrownBy(() -> Eventually.get("the load has ended", load))
        .hasMessageContaining("has decided");
    assertThat(lake.load(table, 1).repeat()).isFalse();
    assertThat(lake.mayflysFiles(table)).containsAll(files);
    lake.assertRows(table, "0", "1", "2", "3");
  }

  @ParameterizedTest
  @CsvSource({
    "PROBE, false, leader, kill",
    "PROBE, false, gateways, kill",
    "COMMIT, false, leader, kill",
    "COMMIT, false, gateways, kill",
    "COMMIT, false, leader, pause",
    "COMMIT, true, leader, kill",
    "COMMIT, true, gateways, kill",
    "COMMIT, true, gateways, pause"
  })
  void aNodeFailsAtEachStep(Kind step, boolean applied, String victim, String fault)
      throws Exception {
    String table = lake.create((step + "_" + applied + victim + fault).toLowerCase(Locale.ROOT));
    LocalCluster nodes = lake.cluster.nodes();
    List<String> victims = victim.equals("leader") ? List.of(nodes.leader()) : GATEWAYS;
    Future<Call> struck =
        lake.proxy.once(
            table,
            step,
            call -> {
              if (applied) {
                var _ = call.forward();
              }
              for (String name : victims) {
                if (fault.equals("kill")) {
                  nodes.kill(name);
                } else {
                  nodes.pause(name);
                }
              }
              return Answer.NONE;
            });
    Future<Outcome.Finished> load = lake.startLoad(table, 1);
    Call late = Eventually.get("the fault has fired", struck);
    if (victim.equals("leader")) {
      Eventually.get("another leader has ended the load", load);
    }
    lake.other.append(table, "2");
    for (String name : victims) {
      if (fault.equals("kill")) {
        nodes.start(name);
      } else {
        nodes.resume(name);
      }
    }

    assertThat(Eventually.get("the load has ended", load).rows()).isEqualTo(1);
    var _ = late.forward();
    assertThat(lake.load(table, 1).repeat()).isTrue();
    lake.assertRows(table, "0", "1", "2");
  }

  @Test
  void loadsAndAnotherEngineWriteOneTableAtOnce() throws Exception {
    String table = lake.create("busy");
    var random = new Random(73);
    lake.proxy.follow(
        table,
        call ->
            call.kind() != Kind.COMMIT
                ? call.forward()
                : switch (random.nextInt(4)) {
                  case 0 -> Answer.error(503);
                  case 1 -> Answer.error(call.forward().status() == 200 ? 500 : 409);
                  default -> call.forward();
                });
    List<Future<Outcome.Finished>> loads =
        IntStream.rangeClosed(1, 6).mapToObj(id -> lake.startLoad(table, id)).toList();
    for (int rival = 0; rival < 3; rival++) {
      // Iceberg's library tries again after a conflict, and pyiceberg does not.
      lake.other.table(table).newFastAppend().commit();
      Eventually.get("a load has ended", loads.get(rival));
    }
    for (Future<Outcome.Finished> load : loads) {
      Eventually.get("a load has ended", load);
    }

    lake.assertRows(table, "0", "1", "2", "3", "4", "5", "6");
    Table after = lake.other.table(table);
    assertThat(SnapshotUtil.currentAncestorIds(after)).hasSize(1 + 6 + 3);
  }

  @Test
  void aDenialIsFoundBeforeTheSeal() throws Exception {
    String table = lake.create("denied");
    Set<Kind> posted = ConcurrentHashMap.newKeySet();

    lake.proxy.follow(
        table,
        call -> {
          if (call.kind() == Kind.LOAD) {
            return call.forward();
          }
          posted.add(call.kind());

          return Answer.error(403);
        });

    assertThatThrownBy(() -> lake.load(table, 1)).hasMessageContaining("403");
    assertThat(posted).containsExactly(Kind.PROBE);
    lake.assertRows(table, "0");
    assertThat(lake.mayflysFiles(table)).as("left for the removal of orphans").isNotEmpty();
    assertThat(lake.other.filesOf(table)).noneMatch(file -> file.location().contains("/mayfly-"));
  }

  @Test
  void aRequestThatTheCatalogRefusesIsEndedBeforeItsJobFails() throws Exception {
    String table = lake.create("refused");
    var refused = new AtomicReference<Call>();
    lake.proxy.follow(
        table,
        call -> {
          if (call.kind() != Kind.COMMIT) {
            return call.forward();
          }
          refused.set(call);
          return Answer.error(400);
        });

    assertThatThrownBy(() -> lake.load(table, 1)).hasMessageContaining("refuses the commit");
    assertThat(refused.get().forward().status()).isNotEqualTo(200);
    lake.assertRows(table, "0");
  }

  @Test
  void aFileThatIsRemovedBeforeARequestIsSentAgainIsMadeAgain() throws Exception {
    String table = lake.create("orphaned");
    LocalCluster nodes = lake.cluster.nodes();
    var struck = new AtomicBoolean();
    lake.proxy.follow(
        table,
        call -> {
          struck.compareAndSet(false, call.kind() == Kind.COMMIT);
          return struck.get() ? Answer.NONE : call.forward();
        });
    Future<Outcome.Finished> load = lake.startLoad(table, 1);
    Eventually.until("the fault has fired", struck::get);
    for (String gateway : GATEWAYS) {
      nodes.kill(gateway);
    }
    List<String> data =
        lake.mayflysFiles(table).stream().filter(key -> key.endsWith(".parquet")).toList();
    assertThat(data).isNotEmpty();
    lake.files().delete(data);
    lake.proxy.follow(table, Call::forward);
    for (String gateway : GATEWAYS) {
      nodes.start(gateway);
    }

    Eventually.get("the load has ended", load);
    lake.assertRows(table, "0", "1");
  }

  @Test
  void aRequestIsNeverSentIfItDoesMoreOrItsFilesAreOld() throws Exception {
    String table = lake.create("unsent");
    var held = new CompletableFuture<Call>();
    lake.proxy.follow(
        table,
        call -> {
          if (call.kind() != Kind.COMMIT) {
            return call.forward();
          }
          held.complete(call);
          return Answer.error(503);
        });
    Future<Outcome.Finished> load = lake.startLoad(table, 1);
    String body = Eventually.get("a request is sealed", held).body();
    long before = lake.currentSnapshot(table);

    for (String forged :
        List.of(
            body.replace(
                "\"updates\":[",
                "\"updates\":[{\"action\":\"set-location\",\"location\":\"s3://lake/x\"},"),
            body.replace("\"parent-snapshot-id\"", "\"other\""),
            body.replace("/unsent/data/", "/other/data/"),
            "")) {
      assertThat(sendDirectly(table, body, forged, Duration.ZERO).detail()).contains("does more");
    }
    assertThat(lake.currentSnapshot(table)).isEqualTo(before);
    ErrandReport old = sendDirectly(table, body, body, Duration.ofHours(49));
    assertThat(old.finding()).isEqualTo(ErrandReport.Finding.HOPELESS);
    assertThat(old.detail()).contains("2 days old");
    lake.assertRows(table, "0");

    lake.proxy.follow(table, Call::forward);
    Eventually.get("the load has ended", load);
    lake.assertRows(table, "0", "1");
  }

  /** Plays a gateway whose clock is ahead, and which has no proxy in its way. */
  private static ErrandReport sendDirectly(String table, String sealed, String sent, Duration ahead)
      throws Exception {
    var mark =
        JsonUtil.mapper().readTree(sealed).at("/updates/2/updates").properties().iterator().next();
    Table stored = lake.other.table(table);
    var errand =
        new Errand(
            mark.getValue().asText(),
            new OutsideTarget(
                EntryName.attached("lake", "db", table),
                stored.uuid().toString(),
                stored.location() + "/data/"),
            Attachment.ofCatalog(
                List.of("s3://lake/"),
                Map.of("iceberg.rest-catalog.uri", lake.server.url().toString())),
            mark.getKey(),
            null,
            new Errand.Send(
                Base64.getEncoder().encodeToString(sent.getBytes(StandardCharsets.UTF_8)), false));
    return new Courier(
            new Connections(Map.of()), lake.cluster.store(), Clock.offset(Clock.systemUTC(), ahead))
        .run(errand);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRequestThatMeetsAReplacementOfItsTableIsMadeAgain(boolean withSnapshot) throws Exception {
    String table = lake.create("replaced_" + withSnapshot);
    Future<Call> struck =
        lake.proxy.once(
            table,
            Kind.COMMIT,
            call -> {
              lake.server
                  .catalog()
                  .newReplaceTableTransaction(
                      TableIdentifier.of("db", table), lake.other.table(table).schema(), false)
                  .commitTransaction();
              if (withSnapshot) {
                lake.other.table(table).newFastAppend().commit();
              }
              return call.forward();
            });

    Eventually.get("the load has ended", lake.startLoad(table, 1));
    assertThat(struck.get().forward().status()).isNotEqualTo(200);
    lake.assertRows(table, "1");
  }
}
