package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.UserRecord;
import dev.mayfly.protocol.Layout;
import dev.mayfly.protocol.Tickets;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.UserList;
import dev.mayfly.scheduler.api.UserList.Action;
import dev.mayfly.scheduler.api.UserList.Change;
import dev.mayfly.scheduler.api.UserList.Trust;
import dev.mayfly.storage.ObjectInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Users are in the log. A removed one stays removed, and a namesake inherits nothing unasked. */
class UsersTest {
  private static final String CLEO = "token-of-cleo";
  private static final String OPERATOR = new Tickets(Rig.SECRET).operatorSecret();

  @TempDir private Path folder;
  private Rig rig;
  private String firstFile;

  private void startAll(int members) throws Exception {
    rig = new Rig(folder, members);
    firstFile = Files.readString(rig.users);
    for (int member = 0; member < members; member++) {
      startOnANewMachine(member);
    }
  }

  /** It has a copy of the cluster's first users file, and nothing that it has learnt since. */
  private void startOnANewMachine(int member) throws IOException {
    rig.users = Files.createTempDirectory(folder, "machine").resolve("users");
    Files.writeString(rig.users, firstFile);
    rig.start(member);
  }

  @AfterEach
  void stop() throws IOException {
    rig.close();
  }

  private ApiClient leader(String token) throws Exception {
    return rig.api(rig.leader()).as(token);
  }

  private void remove(String name) throws Exception {
    rig.change(new Change(Action.REMOVE, name, null, null));
  }

  private int statusOf(String token) throws Exception {
    return leader(token).statusOnceAvailable("/v1/cluster");
  }

  private String refusalOf(Change change) throws Exception {
    leader(Rig.ADMIN).statusOnceAvailable("/v1/users");
    return leader(Rig.ADMIN).refused("POST", "/v1/users", change).message();
  }

  private static Change adding(String name, String token) {
    return new Change(Action.ADD, name, Trust.TRUSTED, Rig.hashOf(token));
  }

  @ParameterizedTest
  @CsvSource({"ADMIN, TRUSTED", "ADMIN, UNTRUSTED", "TRUSTED, UNTRUSTED", "TRUSTED,"})
  void theJobsOfAUserWhoIsDemotedOrRemovedEnd(Trust before, Trust after) throws Exception {
    startAll(1);
    rig.addUser("cleo", CLEO, before);
    String others = leader(Rig.ANA).submit("out/others", 1);
    String cleos = leader(CLEO).submit("out-of-cleo/a", 1);

    rig.change(new Change(after == null ? Action.REMOVE : Action.SET_TRUST, "cleo", after, null));

    assertThat(leader(Rig.ANA).get("/v1/jobs/" + cleos, JobStatus.class).cancelledBy())
        .isEqualTo("a change of its user");
    assertThat(leader(Rig.ANA).get("/v1/jobs/" + others, JobStatus.class).state())
        .isEqualTo(JobState.RUNNING);
    assertThat(folder.resolve("s0/access.jsonl")).content().contains("\"name\":\"cleo\"");
  }

  @Test
  void aNamesakeIsRefusedUnlessItInheritsAndEvenThenIsAnotherUser() throws Exception {
    startAll(1);
    remove("ben");

    assertThat(refusalOf(adding("Ben", "new"))).contains("an earlier user's");
    UserList users =
        rig.change(new Change(Action.INHERIT, "ben", Trust.TRUSTED, Rig.hashOf("new")));

    assertThat(users.users().stream().filter(user -> user.name().equals("ben")))
        .extracting(UserList.User::id)
        .hasSize(2)
        .doesNotHaveDuplicates();
    assertThat(List.of(statusOf(Rig.BEN), statusOf("new"))).containsExactly(401, 200);
  }

  @Test
  void aTokenChangesWithOrWithoutAGapAndEachChangeCanBeRepeated() throws Exception {
    startAll(1);
    Change second = new Change(Action.ADD_TOKEN, "cleo", null, Rig.hashOf("second"));
    for (Change change : List.of(adding("cleo", CLEO), second)) {
      assertThat(rig.change(change)).isEqualTo(rig.change(change));
    }
    assertThat(List.of(statusOf(CLEO), statusOf("second"))).containsOnly(200);

    rig.change(new Change(Action.SET_TOKEN, "cleo", null, Rig.hashOf("third")));

    assertThat(List.of(statusOf(CLEO), statusOf("second"), statusOf("third")))
        .containsExactly(401, 401, 200);
    assertThat(refusalOf(adding("dan", "third"))).contains("another user has that token");
    assertThat(refusalOf(adding("public", "p"))).contains("stands for everyone");
    assertThat(refusalOf(new Change(Action.REMOVE, "dan", null, null))).contains("no user");
  }

  @Test
  void ofManyWhoAskForOneNameAtOnceOneGetsIt() throws Exception {
    startAll(1);
    ApiClient admin = leader(Rig.ADMIN);
    admin.statusOnceAvailable("/v1/users");

    var replies =
        IntStream.range(0, 8)
            .mapToObj(each -> admin.start("POST", "/v1/users", adding("cleo", "token" + each)))
            .toList();

    assertThat(replies.stream().filter(reply -> reply.join().statusCode() == 200)).hasSize(1);
  }

  @Test
  void onlyAdministratorsAndTheClustersSecretChangeUsersAndTheSecretRunsNoJob() throws Exception {
    startAll(1);
    remove("root");

    for (String token : List.of(Rig.ANA, new Tickets(Rig.SECRET).gatewaySecret())) {
      assertThat(leader(token).send("POST", "/v1/users", adding("cleo", CLEO)).statusCode())
          .isEqualTo(403);
    }
    rig.addUser("cleo", CLEO, Trust.ADMIN);
    assertThat(leader(CLEO).statusOnceAvailable("/v1/users")).isEqualTo(200);
    assertThat(leader(OPERATOR).statusOnceAvailable("/v1/jobs")).isEqualTo(403);
  }

  @Test
  void membersThatWereDownDuringARemovalLearnOfItAndServeNoOldLine() throws Exception {
    startAll(3);
    int late = (rig.leader() + 1) % 3;
    rig.stop(late);
    remove("ben");
    rig.addUser("cleo", CLEO, Trust.TRUSTED);

    startOnANewMachine(late);

    ApiClient member = rig.api(late);
    Rig.eventually(
        "the new user", () -> member.as(CLEO).send("GET", "/v1/me", "").statusCode() == 200);
    assertThat(member.as(Rig.BEN).send("GET", "/v1/me", "").statusCode()).isEqualTo(401);
    assertThat(member.as(Rig.BEN).send("POST", "/v1/jobs", "{}").statusCode()).isEqualTo(401);
    rig.stop(rig.leader());
    assertThat(List.of(statusOf(Rig.BEN), statusOf(CLEO))).containsExactly(401, 200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theBucketBringsUsersBackToALogThatIsLostOrOld(boolean isLost) throws Exception {
    startAll(1);
    leader(Rig.ADMIN).statusOnceAvailable("/v1/users");
    rig.stop(0);
    Path backup = Files.move(folder.resolve("s0"), folder.resolve("backup"));
    copy(backup, folder.resolve("s0"));
    rig.start(0);
    remove("ben");
    rig.addUser("cleo", CLEO, Trust.TRUSTED);
    rig.stop(0);
    Files.move(folder.resolve("s0"), folder.resolve("lost"));
    if (!isLost) {
      copy(backup, folder.resolve("s0"));
    }

    startOnANewMachine(0);
    acceptLoss();

    assertThat(List.of(statusOf(Rig.BEN), statusOf(CLEO))).containsExactly(401, 200);
    assertThat(refusalOf(adding("ben", "new"))).contains("an earlier user's");
  }

  @Test
  void theLogPutsUsersBackIntoABucketThatHasLostThem() throws Exception {
    startAll(1);
    remove("ben");
    rig.store.delete(keysUnder(""));

    acceptLoss();

    Rig.eventually("the copies", () -> keysUnder(Layout.USERS).size() == 3);
    rig.stop(0);
    Files.move(folder.resolve("s0"), folder.resolve("lost"));
    startOnANewMachine(0);
    acceptLoss();
    assertThat(statusOf(Rig.BEN)).isEqualTo(401);
  }

  @Test
  void aMembersOwnCopyOutlastsBothTheLogAndTheBucket() throws Exception {
    startAll(1);
    Rig.eventually("the first copy", () -> Files.notExists(rig.users));
    Path copy = rig.users.resolveSibling("users-known");
    long before = Files.size(copy);
    remove("ben");
    Rig.eventually("the next", () -> Files.size(copy) != before);
    rig.stop(0);
    Files.move(folder.resolve("s0"), folder.resolve("lost"));
    rig.store.delete(keysUnder(""));

    rig.start(0);

    assertThat(List.of(statusOf(Rig.BEN), statusOf(Rig.ANA))).containsExactly(401, 200);
  }

  @Test
  void theClustersSecretAddsAnAdministratorWhenEveryCopyIsLostOrDamaged() throws Exception {
    startAll(1);
    Rig.eventually("the import", () -> Files.notExists(rig.users));
    rig.stop(0);
    Files.move(folder.resolve("s0"), folder.resolve("lost"));
    rig.store.delete(keysUnder(""));
    Files.writeString(rig.users.resolveSibling("users-known"), "damaged");

    rig.start(0);
    rig.addUser("cleo", CLEO, Trust.ADMIN);

    assertThat(List.of(statusOf(Rig.ANA), statusOf(CLEO))).containsExactly(401, 200);
  }

  @Test
  void aUserWhoHasTheBucketsKeysCantMakeAnAdministratorThere() throws Exception {
    startAll(1);
    leader(Rig.ADMIN).statusOnceAvailable("/v1/users");
    for (String key : keysUnder(Layout.USERS)) {
      UserRecord.Builder forged = UserRecord.parseFrom(rig.store.get(key)).toBuilder();
      forged.setTrust(UserRecord.Trust.ADMIN).setVersion(2);
      rig.store.put(key.replace("-1-", "-2-"), forged.build().toByteArray());
    }
    assertThat(keysUnder(Layout.USERS)).hasSize(6);

    acceptLoss();

    assertThat(leader(Rig.ANA).statusOnceAvailable("/v1/users")).isEqualTo(403);
  }

  private void acceptLoss() throws Exception {
    Rig.eventually(
        "the acceptance",
        () -> leader(OPERATOR).send("POST", "/v1/accept-loss", "{}").statusCode() == 200);
  }

  private List<String> keysUnder(String prefix) throws IOException {
    return rig.store.list(prefix).stream().map(ObjectInfo::key).toList();
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
