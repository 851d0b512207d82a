package dev.mayfly.scheduler.core;

import static dev.mayfly.scheduler.core.Rig.ANA;
import static dev.mayfly.scheduler.core.Rig.BO;
import static dev.mayfly.scheduler.core.Rig.idOf;
import static dev.mayfly.scheduler.core.Rig.refusalOf;
import static dev.mayfly.scheduler.core.Rig.stage;
import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.proto.PublishedVersion;
import dev.mayfly.scheduler.api.JobState;
import dev.mayfly.scheduler.api.Refusal.Reason;
import dev.mayfly.scheduler.api.ReserveRequest;
import org.junit.jupiter.api.Test;

/** Who may add an output to a folder, and remove one. */
class FolderOwnerTest {
  private static final PublishedVersion ANAS_FOLDER =
      PublishedVersion.newBuilder().setFolder("bill/").setFolderOwner("ana").build();

  private final Rig rig = new Rig(4);

  private Effect remove(Event.Caller caller, String key, long version) {
    return rig.reserve(caller, ReserveRequest.removal(key, rig.now.toEpochMilli(), "out", version));
  }

  @Test
  void anEmptyFolderHasOneFounderAtATime() {
    rig.published = PublishedVersion.newBuilder().setFolder("").build();
    idOf(rig.reserve(ANA, "bill/2027/day=1"));
    rig.failOver();

    assertThat(refusalOf(rig.reserve(BO, "bill/sample")).message()).contains("'bill/' is taken");
    idOf(rig.reserve(ANA, "bill/2027/day=2"));
    idOf(rig.reserve(BO, "bills/sample"));
  }

  @Test
  void theSealFailsAJobWhoseFolderHasGainedAnOwner() {
    String job = idOf(rig.plan(BO, idOf(rig.reserve(BO, "bill/sample")), stage(1)));
    rig.published = ANAS_FOLDER;
    rig.dial().finish();

    assertThat(rig.status(job).failure().message()).contains("belongs to ana");
    assertThat(rig.manifests).isEmpty();
    assertThat(refusalOf(rig.reserve(BO, "bill/sample")).reason()).isEqualTo(Reason.FORBIDDEN);
  }

  @Test
  void whatAnAdministratorAddsToAFolderIsItsOwners() {
    Event.Caller root = new Event.Caller("root", true);
    rig.published = ANAS_FOLDER;
    rig.plan(root, idOf(rig.reserve(root, "bill/day=2")), stage(0));

    assertThat(rig.manifests).extracting(Effect.WriteManifest::owner).containsExactly("ana");
  }

  @Test
  void aRemovalHoldsItsPathThroughAFailoverAndTakesAVersion() {
    String first = idOf(rig.plan(ANA, idOf(rig.reserve(ANA, "out")), stage(0)));
    rig.published = PublishedVersion.newBuilder().setVersion(1).setOwner("ana").build();
    assertThat(refusalOf(remove(BO, "theft", 1)).reason()).isEqualTo(Reason.FORBIDDEN);
    assertThat(refusalOf(remove(ANA, "stale", 7)).reason()).isEqualTo(Reason.OUTDATED);

    rig.storageFails = work -> work instanceof Effect.Put put && put.key().startsWith("out/");
    String removal = idOf(remove(ANA, "key", 1));
    assertThat(rig.status(removal).state()).isEqualTo(JobState.PUBLISHING);
    assertThat(refusalOf(rig.reserve(ANA, "out")).message()).contains("is writing to");
    rig.storageFails = _ -> false;
    rig.failOver();

    assertThat(idOf(remove(ANA, "key", 1))).isEqualTo(removal);
    assertThat(rig.objectsButReceipts())
        .containsExactly("out/manifest-0000000002-removed-" + removal + ".json");
    assertThat(rig.status(first).pruned()).isTrue();

    rig.published = PublishedVersion.newBuilder().setVersion(2).setRemoved(true).build();
    assertThat(refusalOf(remove(ANA, "again", 2)).reason()).isEqualTo(Reason.NOT_FOUND);
    rig.plan(BO, idOf(rig.reserve(BO, "out")), stage(0));
    assertThat(rig.manifests.getLast().version()).isEqualTo(3);
    assertThat(rig.manifests.getLast().owner()).isEqualTo("bo");
  }
}
