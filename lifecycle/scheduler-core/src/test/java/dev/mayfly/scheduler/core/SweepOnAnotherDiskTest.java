package dev.mayfly.scheduler.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A job that an accepted loss has failed may have published on the disk that is put back. */
class SweepOnAnotherDiskTest {
  private final Rig rig = new Rig(4);

  @Test
  void aDeleteThatWasDecidedOnOneDiskSparesAnother() {
    rig.submit(Rig.ANA, Rig.stage(2));
    String file = rig.dial().finish();
    Set<String> markersOfFirstDisk = Set.copyOf(rig.markers);
    rig.markers.clear();
    rig.request(number -> new Event.Vouch(number, Event.Vouch.Kind.ACCEPT_LOSS));
    List<Effect.StorageWork> held = new ArrayList<>();
    rig.storageFails = work -> deletes(work, file) && held.add(work);
    rig.passSeconds(2);
    assertThat(held).isNotEmpty();

    rig.markers.clear();
    rig.markers.addAll(markersOfFirstDisk);
    rig.storageFails = _ -> false;
    rig.passSeconds(10);

    assertThat(rig.objects).contains(file);
  }

  private static boolean deletes(Effect.StorageWork work, String key) {
    return work instanceof Effect.BesideWitness beside
        ? deletes(beside.work(), key)
        : work instanceof Effect.Delete delete && delete.keys().contains(key);
  }
}
