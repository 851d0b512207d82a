package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.protocol.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clean-up keeps pace with many small jobs, and still holds few large listings at a time. */
class SweepRateTest {
  private final Rig rig = new Rig(4);

  @Test
  void aHundredSmallJobsAreSweptWithinTenTripsToTheStore() {
    rig.storageIsSilent = true;
    List<String> left = cancelJobs(100, 2);
    rig.passSeconds(1);

    IntStream.range(0, 10).forEach(_ -> trip());

    assertThat(rig.objects).doesNotContainAnyElementsOf(left);
  }

  @Test
  void onlyEightLargeOnesAreSweptAtATime() {
    List<Effect.StorageWork> deletes = new ArrayList<>();
    rig.storageFails =
        work -> {
          boolean isLarge = work instanceof Effect.Delete(List<String> keys) && keys.size() > 999;
          return isLarge && (deletes.contains(work) || deletes.add(work));
        };
    cancelJobs(12, 1000);
    rig.passSeconds(5);
    assertThat(deletes).hasSize(8);

    rig.storageFails = _ -> false;
    rig.passSeconds(10);
    assertThat(rig.objects).isEmpty();
  }

  private void trip() {
    rig.answerLate();
    rig.pass(Duration.ofMillis(100));
  }

  /** Returns the objects that they leave. */
  private List<String> cancelJobs(int jobs, int objectsEach) {
    List<String> left = new ArrayList<>();
    for (int number = 0; number < jobs; number++) {
      String job = rig.submit(ANA, stage(1));
      IntStream.range(0, objectsEach)
          .forEach(at -> left.add(Layout.jobFolder(job) + "upload/" + at));
      rig.request(request -> new Event.Cancel(request, ANA, job));
    }
    rig.objects.addAll(left);
    return left;
  }
}
