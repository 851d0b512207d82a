package dev.mayfly.scheduler.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A worker's late write may put back a file that a prune has deleted. */
class SweepOfPrunedFilesTest {
  private final Rig rig = new Rig(4);

  @ParameterizedTest
  @CsvSource({"true, true, false", "true, false, true", "false, true, true"})
  void theLastSweepDeletesAPublishedFileOnlyIfItWasPrunedAndItsManifestIsGone(
      boolean pruned, boolean manifestGone, boolean stays) {
    String job = rig.submit(Rig.ANA, Rig.stage(1));
    String file = rig.dial().finish();
    rig.passSeconds(5);
    if (pruned) {
      rig.request(number -> new Event.Prune(number, job));
    }
    rig.manifests.removeIf(_ -> manifestGone);
    assertThat(rig.objects).contains(file);

    rig.now = rig.now.plus(rig.settings.workerLifetime().multipliedBy(2));
    rig.passSeconds(5);

    assertThat(rig.core.state().job(job).swept()).isTrue();
    assertThat(rig.objects.contains(file)).isEqualTo(stays);
  }
}
