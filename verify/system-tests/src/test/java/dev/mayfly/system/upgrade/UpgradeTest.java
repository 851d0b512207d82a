package dev.mayfly.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.dataflow.Job;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.Profile;
import dev.mayfly.cluster.Ports;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.protocol.KeyMarks;
import dev.mayfly.protocol.Release;
import dev.mayfly.system.fixture.Command;
import dev.mayfly.system.fixture.Eventually;
import dev.mayfly.system.fixture.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Opens what earlier releases wrote. {@code scripts/upgrade-fixture} makes and describes it. */
class UpgradeTest {
  private static final String EXAMPLES = "dev.mayfly.examples.";

  /** The fixture's jobs must not age out of the history. */
  private static final Object[] UP = {"up", "--workers=2", "--set=scheduler.history=876000h"};

  @TempDir Path folder;

  /** The last port of the block, which keeps other tests' clusters off it. */
  @AutoClose Ports.Claim claim;

  static List<String> releases() {
    return List.of("0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0");
  }

  private void unpack(String release) throws Exception {
    extract(release, folder);
    moveToFreePorts();
  }

  /**
   * Gives the finished cluster of an older release as it is after the start that the refusal asks
   * for.
   */
  private void unpackReady(String release) throws Exception {
    unpack(release);
    if (release.compareTo("0.4.0") < 0) {
      Path cluster = folder.resolve("finished");
      for (String node : List.of("scheduler-1", "storage-1")) {
        Files.move(cluster.resolve(node), folder.resolve(node));
      }
      extract("0.4.0", cluster, "--strip-components=1", "from-" + release);
    }
  }

  private void extract(String release, Path into, String... options) throws Exception {
    List<String> command = new ArrayList<>(List.of("tar", "-xzf", "-", "-C", into.toString()));
    command.addAll(List.of(options));
    Process tar = new ProcessBuilder(command).start();
    try (InputStream fixture =
            getClass().getResourceAsStream("/upgrade-from-" + release + ".tar.gz");
        OutputStream in = tar.getOutputStream()) {
      fixture.transferTo(in);
    }
    assertThat(tar.waitFor()).isZero();
  }

  @ParameterizedTest
  @MethodSource("releases")
  void resultsUsersAndHistoryAreWholeAndOldJarsRun(String release) throws Exception {
    unpackReady(release);
    Path cluster = folder.resolve("finished");
    Command.run(cluster, UP).assertSucceeded();
    try {
      JsonNode history = JsonMapper.shared().readTree(ana("jobs", "--json"));
      assertContains(history, JsonMapper.shared().readTree(folder.resolve("jobs.json")));
      for (String output : List.of("totals", "columns", "running", "nightly", "long")) {
        assertThat(digests(download(output))).isEqualTo(digests(folder.resolve("got/" + output)));
      }
      Path running = folder.resolve("running.jar");
      Path examples = folder.resolve("examples.jar");
      ana("submit", running, "Running", "--output=running", "--key=running", "--", "sales");
      assertThat(JsonMapper.shared().readTree(ana("jobs", "--json")))
          .as("after a repeat of an old key")
          .hasSameSizeAs(history);

      ana("submit", running, "Running", "--output=running", "--replace", "--", "sales");
      ana("submit", examples, EXAMPLES + "NightlyJob", "--output=new", "--", "clicks", "billing");
      ana("submit", examples, EXAMPLES + "LongAggregation", "--output=sums", "--", "state-mb=1");
      assertThat(lines(download("running"))).isEqualTo(lines(folder.resolve("got/running")));
      assertThat(lines(download("new"))).isEqualTo(lines(folder.resolve("got/nightly")));
      assertThat(lines(download("sums"))).isEqualTo(lines(folder.resolve("got/long")));

      String query = "CREATE EXTERNAL TABLE t LOCATION 'columns'; SELECT * FROM t";
      ana("sql", Files.writeString(folder.resolve("q.sql"), query), "--output=totals", "--replace");
      assertThat(ana("prune", "totals")).contains("2 old versions");
      assertThat(lines(download("totals"))).isEqualTo(lines(folder.resolve("got/totals")));
      assertThat(cluster.resolve("logs/scheduler-1.log"))
          .content()
          .containsPattern("job \\w+ started: \"q.sql\" by \"ana\", to \"totals\"")
          .containsPattern("job \\w+ ended: succeeded after \\d+ ms, \"totals/manifest-0+3-");
    } finally {
      Command.run(cluster, "down").assertSucceeded();
    }
  }

  @Test
  void badRecordsAndAFolderThatTwoAnalystsFilledCarryOver() throws Exception {
    unpackReady("0.2.0");
    Path cluster = folder.resolve("finished");
    Command.run(cluster, UP).assertSucceeded();
    try {
      assertThat(digests(download("team/day=1"))).isEqualTo(digests(folder.resolve("got/damaged")));
      Path query = folder.resolve("damaged.sql");
      String job = ana("sql", query, "--output=team/day=1", "--key=damaged", "--detach").strip();
      assertThat(ana("status", job)).contains("1 bad record");

      ana("sql", query, "--output=team/day=3");
      Command.run(folder.resolve("bo"), "sql", query, "--output=team/day=4").assertSucceeded();
      assertThat(lines(download("team/day=4"))).isEqualTo(lines(folder.resolve("got/damaged")));

      ana("rm", "team/day=1");
      String sum = "CREATE EXTERNAL TABLE t LOCATION 'team'; SELECT sum(total) AS total FROM t";
      assertThat(ana("sql", sum).lines()).containsExactly("total", String.valueOf(15 + 14 + 14));
    } finally {
      Command.run(cluster, "down").assertSucceeded();
    }
  }

  @Test
  void appendsPutsAndRemovalsCarryOver() throws Exception {
    unpackReady("0.3.0");
    Path cluster = folder.resolve("finished");
    Command.run(cluster, UP).assertSucceeded();
    try {
      String numbers =
          "CREATE EXTERNAL TABLE t (n BIGINT) LOCATION '%s'; SELECT n FROM t ORDER BY n";
      retry("direct/1", "add.sql", "--param=day=1", "--output=total")
          .assertFailedWith("has succeeded under the key 'direct/1'", "--on-change keep");
      retry("add/3", "add.sql", "--param=day=3", "--output=staged")
          .assertFailedWith("has succeeded under the key 'add/3'", "--on-change keep");
      retried("copy/3", "copy.sql", "--output=total");
      String keep = "--on-change=keep";
      retried("direct/1", "add.sql", "--param=day=1", "--output=total", keep);
      retried("add/3", "add.sql", "--param=day=3", "--output=staged", keep);
      retried("copy/3", "copy.sql", "--output=total", keep);
      // Day 3 has replaced what day 2 staged, so its rows need a new key.
      retry("add/2", "add.sql", "--param=day=2", "--output=staged")
          .assertFailedWith("has succeeded under the key 'add/2'", "a new key");
      retried("direct/2", "add.sql", "--param=day=2", "--output=total");
      assertThat(ana("sql", numbers.formatted("total")).lines())
          .containsExactly("n", "0", "1", "2", "3");

      assertThat(ana("sql", numbers.formatted("days")).lines()).containsExactly("n", "1", "4");
      Path days = Files.createDirectory(folder.resolve("days"));
      Files.writeString(days.resolve("2.csv"), "n\n20\n");
      ana("put", days, "days", "--replace");
      assertThat(ana("sql", numbers.formatted("days")).lines()).containsExactly("n", "20");

      Command.run(folder.resolve("ana"), "get", "removed", folder.resolve("none"))
          .assertFailedWith("removed");
      assertThat(
              ana(
                  "sql",
                  folder.resolve("totals.sql"),
                  "--output=removed",
                  "--key=removed",
                  "--retry",
                  "--on-change=rerun"))
          .contains("removed/manifest-0000000003-");
    } finally {
      Command.run(cluster, "down").assertSucceeded();
    }
  }

  @Test
  void theKeysOfAnOlderReleaseOutliveALogThatIsLostAfterTheUpgrade() throws Exception {
    unpackReady("0.3.0");
    Path cluster = folder.resolve("finished");
    Command.run(cluster, UP).assertSucceeded();
    try {
      String marks = KeyMarks.folderOf("ana", "direct/1");
      try (MayflyClient client = MayflyClient.connect(Profile.read(cluster))) {
        Eventually.until("the key has its mark", () -> !client.store().list(marks).isEmpty());
      }
      List<String> before = lines(download("total"));
      Command.run(cluster, "stop", "scheduler-1").assertSucceeded();
      Files.move(cluster.resolve("scheduler-1/raft"), folder.resolve("lost"));
      Command.run(cluster, "start", "scheduler-1").assertSucceeded();
      Command.run(cluster, "accept-loss").assertSucceeded();

      retry("direct/1", "add.sql", "--param=day=1", "--output=total")
          .assertFailedWith("has succeeded under the key 'direct/1'");

      assertThat(lines(download("total"))).isEqualTo(before);
    } finally {
      Command.run(cluster, "down").assertSucceeded();
    }
  }

  @Test
  void retriedKeysAndAnAppendCarryOverAndOutlastARestart() throws Exception {
    unpack("0.4.0");
    Path cluster = folder.resolve("finished");
    for (List<Integer> days : List.of(List.of(1, 2, 3), List.of(3, 2, 1))) {
      Command.run(cluster, UP).assertSucceeded();
      try {
        for (int day : days) {
          retried("direct/" + day, "add.sql", "--param=day=" + day, "--output=total");
        }
        retried("rerun", "late.sql", "--output=rerun");

        assertThat(lines(download("total"))).containsExactly("0", "1", "2", "3", "n");
        assertThat(lines(download("rerun"))).containsExactly("3", "n");
        assertThat(JsonMapper.shared().readTree(ana("jobs", "--json")))
            .as("only day 3 ran")
            .hasSize(JsonMapper.shared().readTree(folder.resolve("jobs.json")).size() + 1);
      } finally {
        Command.run(cluster, "down").assertSucceeded();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.5.0", "0.6.0"})
  void tablesViewsGrantsAndKeysCarryOverAndOutlastTheRaise(String release) throws Exception {
    unpack(release);
    Path cluster = folder.resolve("finished");
    Path cy = folder.resolve("cy");
    Command.run(cluster, UP).assertSucceeded();
    try {
      assertThat(Command.run(cluster, "level").assertSucceeded()).contains("is at level 6");
      assertThat(sql(cy, "SELECT * FROM shop.totals")).contains("Lima,10", "Oslo,10").hasSize(3);
      assertThat(sql(cy, "SELECT * FROM shop.oslo")).containsExactly("amount", "10");
      Command.run(cy, "sql", "SELECT * FROM shop.sales").assertFailedWith("shop.sales");
      Command.run(cluster, "sql", "CREATE VIEW shop.gaps AS SELECT ARRAY[INTERVAL '1' DAY] AS gaps")
          .assertFailedWith("to be at level 7");

      repeatSingleStatements(cluster, cy);
      Path mended = Files.writeString(folder.resolve("numbers.csv"), "n\n2\n3\n");
      Command.run(cluster, "put", mended, "numbers").assertSucceeded();
      sql(cluster, folder.resolve("kept.sql"), "--key=numbers");

      raise(cluster);

      // Its fourth and fifth statements make a materialized view, which must now come last.
      Path night = folder.resolve("night.sql");
      sql(cluster, night, "--key=night");
      Command.run(cluster, "sql", night, "--key=new").assertFailedWith("after all other changes");
      sql(cluster, folder.resolve("kept.sql"), "--key=numbers");
      repeatSingleStatements(cluster, cy);
      assertThat(sql(cluster, "SELECT n FROM shop.notes ORDER BY n"))
          .containsExactly("n", "1", "2", "3");
      assertThat(sql(cluster, "DESCRIBE shop.sales"))
          .as("what each release took FLOAT for")
          .anyMatch(row -> row.startsWith(release.equals("0.5.0") ? "rate,real" : "rate,double"));

      sql(cluster, folder.resolve("load.sql"), "--param=amount=30", "--key=load/30");
      sql(cluster, "REFRESH MATERIALIZED VIEW shop.totals");
      assertThat(sql(cy, "SELECT * FROM shop.totals")).contains("Lima,14", "Oslo,40").hasSize(3);
    } finally {
      Command.run(cluster, "down").assertSucceeded();
    }
  }

  private void repeatSingleStatements(Path cluster, Path cy) throws Exception {
    sql(cluster, folder.resolve("load.sql"), "--param=amount=10", "--key=load/10");
    sql(cy, "INSERT INTO shop.notes VALUES (1)", "--key=note");
    assertThat(sql(cluster, "SELECT * FROM shop.sales ORDER BY city"))
        .containsExactly("city,amount,rate", "Lima,5,0.25", "Lima,5,0.25", "Oslo,10,0.5");
  }

  /** As the manual says, it first gives up the work that failed jobs have kept. */
  private static void raise(Path cluster) throws Exception {
    String obstacles = Command.run(cluster, "level").assertSucceeded();
    for (var job :
        Pattern.compile("job (\\w+) of an earlier").matcher(obstacles).results().toList()) {
      Command.run(cluster, "cancel", job.group(1)).assertSucceeded();
    }
    Eventually.until(
        "the leader has listened for older clients",
        () -> Command.run(cluster, "level", "--raise", Release.CURRENT.level()).status() == 0);
  }

  @Test
  void anUnfinishedJobOfLevelFiveStopsTheStart() throws Exception {
    unpack("0.5.0");
    Path cluster = folder.resolve("unfinished");
    Map<Path, String> bucket = digests(cluster.resolve("storage-1"));

    Command up = Command.run(cluster, UP);
    Command.run(cluster, "down").assertSucceeded();

    String job = Files.readString(folder.resolve("unfinished-job")).strip();
    up.assertFailedWith(job, "Start the release that ran them again");
    assertThat(digests(cluster.resolve("storage-1"))).isNotEmpty().isEqualTo(bucket);
  }

  @Test
  void aNameThatLeftAtLevelFiveIsNotTakenOver() throws Exception {
    unpack("0.5.0");
    Path cluster = folder.resolve("finished");
    Path users = cluster.resolve("users");
    List<String> before = Files.readAllLines(users);
    Files.write(users, before.stream().filter(line -> !line.startsWith("cy ")).toList());
    Command.run(cluster, UP).assertSucceeded();
    try {
      Command.run(cluster, "user", "add", "cy").assertFailedWith("--inherit");

      raise(cluster);
      assertThat(Command.run(cluster, "user", "list").assertSucceeded())
          .containsPattern("removed +cy");
      Files.write(users, before);

      Command.run(cluster, "user", "add", "cy").assertFailedWith("--inherit");
      Command.run(folder.resolve("cy"), "jobs").assertFailedWith("not a known user's");
      Command.run(folder.resolve("cy"), "sql", "VALUES 1").assertFailedWith("not a known user's");
    } finally {
      Command.run(cluster, "down").assertSucceeded();
    }
  }

  private static List<String> sql(Path profile, Object... arguments) throws Exception {
    var words = new ArrayList<Object>(List.of("sql", "--format=csv"));
    words.addAll(List.of(arguments));
    return Command.run(profile, words.toArray()).assertSucceeded().lines().toList();
  }

  /**
   * Their logs hold a rerun that today's rules would refuse, and one ends in the middle of a job.
   */
  @Test
  void membersThatStoppedAtDifferentPlacesAllComeToTheSameHistory() throws Exception {
    unpack("0.4.0");
    Path cluster = folder.resolve("three");
    Command.run(cluster, UP).assertSucceeded();
    try {
      for (String member : List.of("scheduler-2", "scheduler-3", "scheduler-1")) {
        Command.run(cluster, "stop", member).assertSucceeded();
        assertContains(
            JsonMapper.shared().readTree(Command.run(cluster, "jobs", "--json").assertSucceeded()),
            JsonMapper.shared().readTree(folder.resolve("three-jobs.json")));
        Command.run(cluster, "start", member).assertSucceeded();
      }
    } finally {
      Command.run(cluster, "down").assertSucceeded();
    }
  }

  @Test
  void threeMembersWithAnUnfinishedJobDeclineAgainAndAgain() throws Exception {
    unpack("0.4.0");
    Path cluster = folder.resolve("three-busy");
    Map<Path, String> bucket = digests(cluster.resolve("storage-1"));
    String job = Files.readString(folder.resolve("three-busy-job")).strip();

    for (int start = 0; start < 2; start++) {
      Command up = Command.run(cluster, UP);
      Command.run(cluster, "down").assertSucceeded();
      up.assertFailedWith("another version of Mayfly", job, "Start that version again");
    }

    assertThat(digests(cluster.resolve("storage-1"))).isNotEmpty().isEqualTo(bucket);
  }

  private void retried(String key, String query, String... more) throws Exception {
    retry(key, query, more).assertSucceeded();
  }

  private Command retry(String key, String query, String... more) throws Exception {
    var words =
        new ArrayList<Object>(
            List.of("sql", folder.resolve(query), "--key=" + key, "--retry", "--replace"));
    words.addAll(List.of(more));
    return Command.run(folder.resolve("ana"), words.toArray());
  }

  @Test
  void anUnfinishedJobStopsTheStart() throws Exception {
    unpack("0.4.0");
    String job = Files.readString(folder.resolve("unfinished-job")).strip();

    assertDeclinedUnchanged(
        "unfinished", "another version of Mayfly", job, "Start that version again");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void anOlderReleaseMustGoByWayOfTheLast(String release) throws Exception {
    unpack(release);

    assertDeclinedUnchanged("finished", "Start 0.4.0 on it", "--set scheduler.snapshot-entries=1");
  }

  private void assertDeclinedUnchanged(String name, String... reasons) throws Exception {
    Path cluster = folder.resolve(name);
    Map<Path, String> log = digests(cluster.resolve("scheduler-1"));
    Map<Path, String> bucket = digests(cluster.resolve("storage-1"));

    Command up = Command.run(cluster, UP);
    Command.run(cluster, "down").assertSucceeded();

    up.assertFailedWith(reasons);
    assertThat(digests(cluster.resolve("scheduler-1"))).isNotEmpty().isEqualTo(log);
    assertThat(digests(cluster.resolve("storage-1"))).isNotEmpty().isEqualTo(bucket);
  }

  @ParameterizedTest
  @MethodSource("releases")
  void everyMemberOfTheOldApiIsStillThere(String release) throws Exception {
    unpack(release);
    String api =
        Path.of(Job.class.getProtectionDomain().getCodeSource().getLocation().toURI()) + "";
    var classes =
        Pattern.compile("(?ms)^public [^\n]*?(?:class|interface) ([\\w.$]+).*?\\{\n(.*?)^}")
            .matcher(Files.readString(folder.resolve("api.txt")))
            .results()
            .toList();

    assertThat(classes).hasSizeGreaterThan(20);
    for (var old : classes) {
      StringWriter now = new StringWriter();
      PrintWriter out = new PrintWriter(now, true);
      ToolProvider.findFirst("javap")
          .orElseThrow()
          .run(out, out, "-protected", "-cp", api, old.group(1));
      assertThat(members(now.toString())).as(old.group(1)).containsAll(members(old.group(2)));
    }
  }

  /** Without the words that a caller's JAR does not depend on. */
  private static List<String> members(String listing) {
    return listing.replaceAll("(abstract|default|final) | throws [^;]*", "").lines().toList();
  }

  /** A later version may say more, but nothing else. */
  private static void assertContains(JsonNode now, JsonNode old) {
    if (old.isObject()) {
      old.forEachEntry((name, value) -> assertContains(now.path(name), value));
    } else if (old.isArray()) {
      assertThat(now).hasSameSizeAs(old);
      IntStream.range(0, old.size()).forEach(i -> assertContains(now.get(i), old.get(i)));
    } else {
      assertThat(now.toString()).isEqualTo(old.toString());
    }
  }

  private String ana(Object... arguments) throws Exception {
    return Command.run(folder.resolve("ana"), arguments).assertSucceeded();
  }

  private Path download(String output) throws Exception {
    Path local = Files.createTempDirectory(folder, "download-");
    ana("get", output, local);
    return local;
  }

  /** The sorted lines of a result, with the header once, since the number of files may differ. */
  private static List<String> lines(Path result) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : digests(result).keySet()) {
      List<String> own = Files.readAllLines(result.resolve(file));
      lines.addAll(
          lines.isEmpty() || !own.getFirst().equals(lines.getFirst())
              ? own
              : own.subList(1, own.size()));
    }
    assertThat(lines).isNotEmpty();
    return lines.stream().sorted().toList();
  }

  private static Map<Path, String> digests(Path root) throws IOException {
    Map<Path, String> digests = new TreeMap<>();
    for (Path file : Folders.tree(root)) {
      if (Files.isRegularFile(file)) {
        byte[] bytes = Files.readAllBytes(file);
        digests.put(root.relativize(file), bytes.length + " bytes, " + Hashes.crc32c(bytes));
      }
    }
    return digests;
  }

  /** The ports that the fixture was made with may be in use here. */
  private void moveToFreePorts() throws IOException {
    JsonNode topology = JsonMapper.shared().readTree(folder.resolve("finished/cluster.json"));
    int from = topology.at("/ports/base").asInt();
    claim = Ports.claim();
    int to = claim.ports().base();
    Pattern port = Pattern.compile("(127\\.0\\.0\\.1\\\\?:|\"base\" : )(\\d+)");
    for (Path file : Folders.tree(folder)) {
      if (file.toString().endsWith(".properties") || file.endsWith("cluster.json")) {
        Files.writeString(
            file,
            port.matcher(Files.readString(file))
                .replaceAll(found -> "$1" + (Integer.parseInt(found.group(2)) - from + to)));
      }
    }
  }
}
