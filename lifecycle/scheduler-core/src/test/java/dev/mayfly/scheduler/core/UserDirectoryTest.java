package dev.mayfly.scheduler.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.ChangeUsers;
import dev.mayfly.proto.LogRecord;
import dev.mayfly.proto.UserRecord;
import dev.mayfly.protocol.Release;
import dev.mayfly.scheduler.core.state.Snapshots;
import dev.mayfly.scheduler.core.state.State;
import dev.mayfly.scheduler.core.state.cluster.UserDirectory;
import dev.mayfly.scheduler.core.state.rules.Rules;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Copies of the users can be joined in any order. */
class UserDirectoryTest {
  private static UserRecord.Builder user(String id, long version) {
    return UserRecord.newBuilder().setId(id).setName(id).setVersion(version);
  }

  @Test
  void versionsFromAnyHistoriesGiveOneResultInWhichARemovalStands() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      List<UserRecord> versions = new ArrayList<>();
      for (int count = 0; count < 12; count++) {
        String id = "u" + random.nextInt(3);
        versions.add(
            user(id, 1 + random.nextInt(3))
                .setTrustValue(random.nextInt(3))
                .addTokenHashes(id + random.nextInt(2))
                .setRemoved(random.nextInt(8) == 0)
                .build());
      }
      UserDirectory atOnce = UserDirectory.EMPTY.with(versions);
      Collections.shuffle(versions, random);
      UserDirectory oneByOne = UserDirectory.EMPTY;
      for (UserRecord version : versions) {
        oneByOne = oneByOne.with(List.of(version));
      }

      assertThat(oneByOne.all()).as("seed %d", seed).containsExactlyElementsOf(atOnce.all());
      assertThat(atOnce.with(versions)).isSameAs(atOnce);
      for (UserRecord removed : versions.stream().filter(UserRecord::getRemoved).toList()) {
        assertThat(atOnce.withToken(removed.getId() + 0)).as("seed %d", seed).isEmpty();
        assertThat(atOnce.withToken(removed.getId() + 1)).as("seed %d", seed).isEmpty();
      }
    }
  }

  private static Outcome add(State state, String id, long basis) {
    var change = ChangeUsers.newBuilder().addUsers(user(id, 1)).setBasis(basis);
    return new Rules(state, _ -> {})
        .apply(LogRecord.newBuilder().setUsers(change).build())
        .outcome();
  }

  @Test
  void aChangeNeedsLevelSevenAndTheUsersThatItWasDecidedOnAndOutlastsASnapshot() {
    assertThat(add(new State(6), "a", 0)).isEqualTo(Outcome.REFUSED);
    State state = new State(7);
    assertThat(add(state, "a", 0)).isEqualTo(Outcome.DONE);
    assertThat(add(state, "b", 0)).isEqualTo(Outcome.REFUSED);

    var snapshot = new ByteArrayOutputStream();
    Snapshots.write(state, snapshot);
    State read = Snapshots.read(new ByteArrayInputStream(snapshot.toByteArray()), Release.CURRENT);
    assertThat(read.users().all()).containsExactly(user("a", 1).build());
  }
}
