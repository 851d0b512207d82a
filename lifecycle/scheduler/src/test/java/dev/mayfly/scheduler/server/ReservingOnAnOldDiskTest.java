package dev.mayfly.scheduler.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.ReleaseRequest;
import dev.mayfly.storage.ObjectInfo;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

class ReservingOnAnOldDiskTest {
  @Test
  void aLookAtAnEmptyDiskReservesNothingThoughTheLeaderHasJustVouched(@TempDir Path dir)
      throws Exception {
    try (Rig rig = Rig.started(dir, 1)) {
      ApiClient api = rig.api(0);
      rig.store.put("logs/a.csv", new byte[1]);
      assertThat(api.send("POST", "/v1/vouch", "").statusCode()).isEqualTo(200);
      api.reserve(ApiClient.reservation("elsewhere", false));
      assertThat(api.refused("POST", "/v1/jobs", ApiClient.reservation("logs", false)).reason())
          .isEqualTo(Reason.CONFLICT);

      rig.store.delete(rig.store.list("").stream().map(ObjectInfo::key).toList());
      assertThat(api.refused("POST", "/v1/jobs", ApiClient.reservation("logs", false)).reason())
          .isEqualTo(Reason.STALE);
    }
  }

  @Test
  void aTryThatIsGivenUpWhileTheDiskIsAwayHoldsNothingOnceItIsBack(@TempDir Path dir)
      throws Exception {
    try (Rig rig = Rig.started(dir, 1)) {
      ApiClient api = rig.api(0);
      assertThat(api.send("POST", "/v1/vouch", "").statusCode()).isEqualTo(200);
      ObjectNode reservation = ApiClient.JSON.valueToTree(ApiClient.reservation("out", false));
      var reserved = api.send("POST", "/v1/jobs", reservation.put("tryId", "one"));
      String job = "/v1/jobs/" + ApiClient.parse(reserved, JobStatus.class).id();
      List<String> markers = rig.store.list("").stream().map(ObjectInfo::key).toList();

      rig.store.delete(markers);
      assertThat(api.refused("GET", "/v1/vouch", "").reason()).isEqualTo(Reason.STALE);
      assertThat(api.refused("POST", job + "/release", new ReleaseRequest("one")).reason())
          .isEqualTo(Reason.STALE);
      for (String marker : markers) {
        rig.store.put(marker, new byte[0]);
      }

      assertThat(api.send("GET", "/v1/vouch", "").statusCode()).isEqualTo(200);
      assertThat(api.get(job, JobStatus.class).state()).isEqualTo(JobState.ABANDONED);
    }
  }
}
