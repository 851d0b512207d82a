package dev.mayfly.cli;

import static dev.mayfly.cli.Shell.NIGHTLY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.MayflyClient;
import dev.mayfly.cluster.Installation;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.scheduler.api.ReserveRequest;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The commands through the script, against one default cluster of real processes. */
class CommandLineIT {
  private static Shell mayfly;
  private static LocalCluster cluster;
  private static String examples;

  @BeforeAll
  static void up(@TempDir Path folder) throws Exception {
    examples = Installation.find().jar("examples").toString();
    mayfly = new Shell(Installation.find().home().resolve("mayfly"), folder);
    mayfly.ok("up", "--workers", "2");
    cluster = LocalCluster.open(folder.resolve(".mayfly"));
    mayfly.putInputs();
  }

  @AfterAll
  static void down() throws Exception {
    mayfly.ok("down");
  }

  @Test
  void publishesReplacesAndPrunes() throws Exception {
    String job = mayfly.ok(nightly("versions", "--detach", "--key", "k"));
    assertThat(mayfly.ok("wait", job)).contains("succeeded", "cost:");
    assertThat(mayfly.ok(nightly("versions", "--detach", "--key", "k"))).isEqualTo(job);
    assertThat(mayfly.refused(nightly("versions"))).contains("versions");
    assertThat(mayfly.refused("cancel", job)).contains(job);
    mayfly.ok(nightly("versions", "--replace"));
    assertThat(mayfly.json("prune", "versions", "--json").get("pruned")).hasToString("[1]");
    mayfly.expectNightlyResult("versions");
  }

  @Test
  void aFailedWriteToStandardOutputFailsTheCommandAndKeepsTheResult() throws Exception {
    Shell.Result query = inBash("\"$0\" sql 'SELECT 7 AS n' >/dev/full");
    assertThat(query.status()).isOne();
    String kept = query.err().replaceFirst("(?s).*standard output.* kept at (\\S+) .*", "$1");
    assertThat(mayfly.json("ls", kept, "--json").at("/outputs/0/rows").asInt()).isOne();
    mayfly.ok("rm", kept);

    for (String command : List.of("jobs --json", "--version")) {
      Shell.Result other = inBash("\"$0\" " + command + " >/dev/full");
      assertThat(other.status()).as(command).isOne();
      assertThat(other.err()).contains("standard output", "No space left");
    }
  }

  @Test
  void aFileThatHasARemovedOutputsNameIsNotSaidToBeRemoved() throws Exception {
    Shell.Result reused =
        inBash(
            "\"$0\" sql 'SELECT 1' --output reused/b.csv && \"$0\" rm reused/b.csv && echo 2 >b.csv"
                + " && \"$0\" put b.csv reused");
    assertThat(reused.status()).as(reused.err()).isZero();

    assertThat(mayfly.refused("rm", "reused/b.csv")).contains("rm removes only outputs");
    assertThat(mayfly.refused("rm", "--recursive", "reused")).contains("rm removes only outputs");
  }

  @Test
  void aFolderOfOutputsThatWasOnceAnOutputIsNotSaidToBeRemoved() throws Exception {
    mayfly.ok("sql", "SELECT 1", "--output", "once");
    mayfly.ok("rm", "once");
    mayfly.ok("rm", "once");
    mayfly.ok("sql", "SELECT 1", "--output", "once/day=1");

    assertThat(mayfly.refused("rm", "once")).contains("once/day=1", "--recursive");
  }

  @Test
  void anArgumentIsReadAsUtf8OrRefused() throws Exception {
    String query = "unset LC_ALL; %s \"$0\" sql 'SELECT $city' --no-header --param=city=$'%s'";
    for (String locale : List.of("LANG=en_ZZ.UTF-8", "LANG=C.UTF-8 LC_TIME=en_ZZ.UTF-8")) {
      assertThat(inBash(query.formatted(locale, "Z\\xc3\\xbcrich\\xef\\xbf\\xbd")).out())
          .isEqualTo("Zürich\uFFFD\n");
    }
    Shell.Result latin1 = inBash(query.formatted("LANG=C.UTF-8", "Z\\xfcrich"));
    assertThat(latin1.status()).isEqualTo(2);
    assertThat(latin1.err()).contains("is not UTF-8");
  }

  @Test
  void aLocationMayBeLongerThanAnyName() throws Exception {
    String query =
        "CREATE EXTERNAL TABLE c (ts BIGINT) LOCATION 'data/{%sclicks}'; SELECT count(*) FROM c"
            .formatted("clicks/a.csv,".repeat(100));
    assertThat(mayfly.ok("sql", query, "--no-header")).isEqualTo("1000");
  }

  @Test
  void aFrozenStorageNodeIsNamed() throws Exception {
    cluster.pause("storage-1");
    try {
      assertThat(mayfly.ok("nodes")).containsPattern("storage-1 .* not answering");
      assertThat(mayfly.run("doctor").out()).contains("no answer from " + cluster.url("storage-1"));
    } finally {
      cluster.resume("storage-1");
    }
  }

  @Test
  @Timeout(300)
  void aSchedulerThatReachesNoOtherIsNotSaidToFollow() throws Exception {
    List<String> others = List.of("scheduler-2", "scheduler-3");
    URI alone = cluster.url("scheduler-1");
    for (String other : others) {
      cluster.pause(other);
    }
    try {
      while (cluster.client().api().member(alone).leaderUrl() != null) {
        Thread.sleep(100);
      }
      assertThat(mayfly.run("doctor").out())
          .containsPattern("FAIL +api " + alone.getAuthority() + " .* knows of no leader");
    } finally {
      for (String other : others) {
        cluster.resume(other);
      }
      cluster.leader();
    }
  }

  private static Shell.Result inBash(String line) throws Exception {
    return new Shell(Path.of("bash"), mayfly.folder()).run("-c", line, mayfly.program().toString());
  }

  @Test
  void aQueryFromAnArgumentOrStandardInputIsPrintedIfItIsSmall() throws Exception {
    String clicks = "CREATE EXTERNAL TABLE c (ts BIGINT, account_id INT) LOCATION 'data/clicks';\n";
    String counts =
        clicks
            + "SELECT account_id AS \"a,b\", count(*) n, $note note FROM c GROUP BY 1 ORDER BY 1";
    assertThat(mayfly.run("sql", counts + " LIMIT 2", "--param=note=é\r\n"))
        .isEqualTo(new Shell.Result(0, "\"a,b\",n,note\n0,334,\"é\r\n\"\n1,333,\"é\r\n\"\n", ""));

    Path query =
        Files.writeString(
            mayfly.folder().resolve("with space"), clicks + "SELECT max(ts) m FROM c");
    Process piped = mayfly.builder("sql", "--format=jsonl").redirectInput(query.toFile()).start();
    assertThat(piped.inputReader().lines()).containsExactly("{\"m\":999}");
    Shell screen = new Shell(Path.of("script"), mayfly.folder());
    assertThat(
            screen
                .ok(
                    "-qec",
                    "'%s' sql 'SELECT 1.50 AS price, CAST(NULL AS INT) AS n' 2>&-"
                        .formatted(mayfly.program()),
                    "/dev/null")
                .lines())
        .containsExactly("price  n", "1.50   NULL");

    String pairs = clicks + "SELECT a.ts FROM c a JOIN c b USING (account_id)";
    Shell.Result large = mayfly.run("sql", pairs);
    assertThat(large.status()).isOne();
    assertThat(large.out()).isEmpty();
    String kept = large.err().replaceFirst("(?s).*333,334 rows.* it is kept at (\\S+) .*", "$1");
    assertThat(mayfly.json("ls", kept, "--json").at("/outputs/0/rows").asInt()).isEqualTo(333_334);

    assertThat(mayfly.json("ls", kept.split("/", 2)[0], "--json").get("outputs")).hasSize(1);

    assertThat(mayfly.refused("sql", "with space", "--detach")).contains("--output");
    assertThat(mayfly.refused("sql", "no such.sql")).contains("no such.sql does not exist");
    assertThat(mayfly.refused("sql", "SELECT nope")).contains("the query, line 1");
  }

  @Test
  void aBadRowFailsTheJobWithItsPlaceAndPublishesNothing() throws Exception {
    Files.writeString(
        mayfly.folder().resolve("bad.csv"), "account_id,plan,region,rate\n1,p,r,é\u001b[2J\n");
    mayfly.ok("put", "bad.csv", "odd");
    Shell.Result result =
        mayfly.run("submit", examples, NIGHTLY, "--output", "bad", "--", "data/clicks", "odd");
    assertThat(result.status()).isOne();
    assertThat(result.err()).contains("odd/bad.csv", "line 2", "é").doesNotContain("\u001b");
    assertThat(mayfly.refused("get", "bad", "bad")).contains("nothing is published at 'bad'");
  }

  @Test
  void aTerminatedPutLeavesNoFileAndNoParts() throws Exception {
    Path local = Files.createDirectory(mayfly.folder().resolve("endless"));
    Files.writeString(local.resolve("a.csv"), "a\n1\n");
    try (var sparse = new RandomAccessFile(local.resolve("b.csv").toFile(), "rw")) {
      sparse.setLength(8L << 30);
    }
    Process put = mayfly.builder("put", "endless", "endless").start();
    MayflyClient client = cluster.client();
    try {
      while (unfinishedUploads(client).size() < 2) {
        assertThat(put.isAlive()).isTrue();
        Thread.sleep(10);
      }
      put.destroy();
      assertThat(put.waitFor()).isNotZero();
      assertThat(unfinishedUploads(client)).isEmpty();
      assertThat(client.store().list("endless/")).isEmpty();
    } finally {
      put.destroyForcibly();
    }
  }

  private static List<String> unfinishedUploads(MayflyClient client) throws IOException {
    List<String> keys = new ArrayList<>();
    client.store().abortUploads("endless/", key -> !keys.add(key));
    return keys;
  }

  @Test
  void mistakesGetOneLineThatNamesThem() throws Exception {
    assertThat(mayfly.refused("put", "absent", "x")).contains("absent does not exist");
    assertThat(mayfly.refused("sqll", "x")).contains("no command 'sqll'");
    assertThat(mayfly.refused("sql", "x", "--ouput", "y")).contains("no option '--ouput'");
    assertThat(mayfly.refused("put", "a", "b", "c")).contains("'c' is one argument too many");
    assertThat(mayfly.ok("help", "sql")).contains("--format");
    assertThat(mayfly.refused("status", "nope")).contains("nope");
    assertThat(mayfly.refused("start", "nope")).contains("scheduler-1");
    assertThat(mayfly.refused("--cluster", "none", "jobs")).contains("no cluster in none");
    assertThat(mayfly.refused("up", "--schedulers", "1")).contains("--schedulers 3");
    assertThat(mayfly.refused("submit", examples, NIGHTLY, "--output=o", "--", "dat", "data"))
        .contains("no input files at 'dat'");
  }

  @Test
  void aFailedStartNamesItsCauseAndLeavesNothing() throws Exception {
    assertThat(mayfly.refused("up", "--cluster", "failed", "--faults", "lots")).contains("'lots'");
    assertThat(mayfly.refused("nodes", "--cluster", "failed")).contains("no local cluster");
    assertThat(processesIn(mayfly.folder().resolve("failed"))).isEmpty();
    try (var busy = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      String port = "" + busy.getLocalPort();
      assertThat(mayfly.refused("up", "--cluster", "failed", "--base-port", port)).contains("port");
    }
  }

  @Test
  void aPausedLeaderDoesNotHangASubmit() throws Exception {
    String leader = cluster.leader();
    cluster.pause(leader);
    try {
      mayfly.ok(nightly("paused"));
      assertThat(cluster.leader()).isNotEqualTo(leader);
    } finally {
      cluster.resume(leader);
    }
    mayfly.expectNightlyResult("paused");
  }

  @Test
  void aCancelOutlastsAnOutageThatAStatusDoesNot() throws Exception {
    var reservation =
        ReserveRequest.of("unwanted", "hash", System.currentTimeMillis(), "unwanted").build();
    String job = cluster.client().api().reserve(reservation).id();
    List<String> majority = List.of("scheduler-1", "scheduler-2");
    for (String member : majority) {
      cluster.kill(member);
    }
    Process cancel = mayfly.builder("cancel", job).start();
    try {
      assertThat(cancel.errorReader().readLine()).contains("waiting for a leader");
      assertThat(mayfly.run("status", job).err()).contains("no scheduler led within 10 s");
    } finally {
      for (String member : majority) {
        mayfly.ok("start", member);
      }
    }
    assertThat(cancel.waitFor()).isZero();
    assertThat(mayfly.json("status", job, "--json").get("state").asString()).isEqualTo("CANCELLED");
  }

  @Test
  void downEndsEverythingAndUpKeepsTheData() throws Exception {
    String job = mayfly.json(nightly("kept", "--json")).get("id").asString();
    JsonNode before = mayfly.json("nodes", "--json");
    mayfly.ok("down");
    assertThat(processesIn(mayfly.folder())).isEmpty();
    assertThat(mayfly.refused("jobs")).contains("is down");
    assertThat(mayfly.refused("doctor")).contains("is down");
    JsonNode after = mayfly.json("up", "--workers", "2", "--json");
    assertThat(after.findValues("address")).hasSize(7).isEqualTo(before.findValues("address"));
    assertThat(mayfly.json("status", job, "--json").get("state").asString()).isEqualTo("SUCCEEDED");
    mayfly.expectNightlyResult("kept");
  }

  @Test
  @Timeout(300)
  void doctorExplainsWhyNoWorkerArrives() throws Exception {
    cluster.kill("platform");
    // A worker that is still warm from an earlier job would run the probe.
    try (MayflyClient client = MayflyClient.connect(cluster.profile())) {
      while (client.api().cluster().workers() > 0) {
        Thread.sleep(50);
      }
    }
    Shell.Result sick = mayfly.run("doctor");
    mayfly.ok("start", "platform");
    assertThat(sick.status()).isOne();
    assertThat(sick.out()).contains("mayfly start platform", "no worker dialled back");
    assertThat(mayfly.ok("doctor"))
        .contains("published a result", "deleted objects are not kept", "cache is in use");
  }

  @Test
  void anotherUserGetsAPrivateProfile() throws Exception {
    mayfly.ok("user", "add", "ana", "--trusted", "--profile-dir", "ana");
    JsonNode job = mayfly.json(nightly("by-ana", "--cluster", "ana", "--json"));
    assertThat(job.get("analyst").asString()).isEqualTo("ana");
    for (String file : List.of("ana/client.properties", ".mayfly/secrets.properties")) {
      assertThat(Files.getPosixFilePermissions(mayfly.folder().resolve(file)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void aNewUserGetsNoKeysUnlessTrusted() throws Exception {
    String token = mayfly.ok("user", "add", "dee", "--profile-dir", "dee").strip();

    assertThat(mayfly.folder().resolve("dee/client.properties"))
        .content()
        .contains(token)
        .doesNotContain("MAYFLY_STORAGE");
  }

  @Test
  void aUserIsTrustedGivenANewTokenAndRemoved() throws Exception {
    mayfly.ok("user", "add", "flo", "--profile-dir", "flo");
    mayfly.ok("user", "trust", "flo", "admin");
    assertThat(mayfly.ok("user", "list", "--cluster", "flo")).containsPattern("admin +flo");

    assertThat(mayfly.ok("user", "token", "flo").strip()).matches("\\S{16,}");
    assertThat(inBash("\"$0\" jobs --cluster flo").err()).contains("not a known user's");

    mayfly.ok("user", "remove", "flo");
    assertThat(mayfly.ok("user", "list")).containsPattern("removed +flo");
    assertThat(inBash("\"$0\" user add flo").err()).contains("an earlier user's");
  }

  @Test
  void sqlNeedsOnlyAToken() throws Exception {
    mayfly.ok("user", "add", "eve", "--profile-dir", "eve");
    mayfly.ok("sql", "CREATE SCHEMA eve AUTHORIZATION eve");
    mayfly.ok("sql", "--cluster", "eve", "CREATE TABLE eve.t (s varchar, n decimal(3,2))");
    for (int sends = 0; sends < 2; sends++) {
      assertThat(
              mayfly.ok(
                  "sql",
                  "--cluster",
                  "eve",
                  "--key",
                  "eve/1",
                  "--param",
                  "s=it's",
                  "INSERT INTO eve.t VALUES ($s, 1.5)"))
          .contains("INSERT: 1 row");
    }

    assertThat(mayfly.ok("sql", "--cluster", "eve", "--schema", "eve", "SELECT * FROM t").lines())
        .containsExactly("s,n", "it's,1.50");
    assertThat(inBash("\"$0\" ls --cluster eve").err()).contains("needs the bucket's keys");
  }

  @Test
  void aTokenIsPrintedEvenIfItsProfileCannotBeWritten() throws Exception {
    Shell.Result added = inBash("touch plain && \"$0\" user add cy --profile-dir plain/cy");

    assertThat(added.status()).isOne();
    assertThat(added.err()).contains("plain");
    assertThat(added.out().strip()).matches("\\S{16,}");
  }

  private static String[] nightly(String output, String... options) {
    return Stream.of(
            List.of("submit", examples, NIGHTLY, "--output", output),
            List.of(options),
            List.of("--", "data/clicks", "data/billing.csv"))
        .flatMap(List::stream)
        .toArray(String[]::new);
  }

  private static List<String> processesIn(Path folder) {
    return ProcessHandle.allProcesses()
        .flatMap(process -> process.info().commandLine().stream())
        .filter(line -> line.contains(folder.toString()))
        .toList();
  }
}
