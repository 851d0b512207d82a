package dev.mayfly.storage.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.connect.Stores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.core.sync.RequestBody;

/** The client, against the bundled store as it imitates S3 or Ceph. */
class OtherStoresTest {
  private static final int ROUNDS = 12;

  @TempDir Path folder;
  @AutoClose StorageServer server;
  @AutoClose RemoteStore store;

  private void start(String profile) throws IOException {
    server = Fixtures.server(folder, profile.replace('\'', '"'));
    store = Stores.open(Fixtures.settings(server.uri()));
  }

  private long fired(String fault) {
    return server.statistics().faults().getOrDefault(fault, 0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"slowDown", "errorInSuccess", "cutXml", "lostReply"})
  void aDeleteIsMadeAndIsInDoubtOnlyIfATryWentUnanswered(String fault) throws IOException {
    start("{'" + fault + "': 0.4}");
    boolean isAnswer = fault.equals("slowDown") || fault.equals("errorInSuccess");
    int struck = 0;
    for (int round = 0; round < ROUNDS; round++) {
      store.put("k" + round, new byte[1]);
      long before = fired(fault);
      boolean clean = store.deleteCleanly(List.of("k" + round));
      boolean wasStruck = fired(fault) > before;
      assertThat(clean).isEqualTo(isAnswer || !wasStruck);
      struck += wasStruck ? 1 : 0;
    }
    assertThat(struck).isPositive();
    assertThat(store.list("k")).isEmpty();
  }

  @Test
  void aCompletionWithNoEtagGivesThatOfItsObject() throws IOException {
    start("{'quirks': ['noCompletionEtag']}");
    String etag = Fixtures.putAsAFile(store, "k", new byte[1]);

    assertThat(etag).isEqualTo(store.list("k").getFirst().etag());
  }

  @Test
  void aRepeatedCompletionAndALateAbortLeaveTheObject() throws IOException {
    start("{'lostReply': 0.4, 'quirks': ['rememberedUploads']}");
    for (int round = 0; round < ROUNDS; round++) {
      try (ObjectStore.Upload upload = store.upload("k")) {
        upload.write(round);
        upload.stage();
        var unfinished = new ObjectStore.Unfinished("k", upload.id());
        String etag = upload.commit();
        store.abort(unfinished);
        assertThat(store.list("k").getFirst().etag()).isEqualTo(etag);
      }
    }
    assertThat(server.statistics().requests().get("completeUpload")).isGreaterThan(ROUNDS);
  }

  @Test
  void aSlowerCopyOfAPartWithAnotherEtagDoesNotSpoilTheUpload() throws IOException {
    start("{'slowDown': 0.3, 'quirks': ['drawnPartEtags']}");
    for (int round = 0; round < ROUNDS; round++) {
      try (ObjectStore.Upload upload = store.upload("k")) {
        upload.begin();
        upload.write(round);
        long before = fired("slowDown");
        upload.stage();
        if (fired("slowDown") > before) {
          landACopy(upload.id(), (byte) round);
        }
        upload.commit();
      }
      assertThat(store.get("k")).containsExactly(round);
    }
    assertThat(server.statistics().requests()).containsKey("listParts");
  }

  /** On Ceph, an abort that meets the other writer's completion ruins the object. */
  @Test
  void writersOfOneManifestAbortNoUploadOfItUnlessTheStoreIsMinio() throws Exception {
    start("{}");
    var gateways = Fixtures.settings(server.uri(), server.uri()).withKind(StoreKind.MINIO);
    try (var unnamed = Stores.open(gateways)) {
      assertThat(RacingWrites.run(unnamed, "out/manifest-", 4).lost()).isEmpty();
    }
    assertThat(server.statistics().requests()).doesNotContainKey("completeUpload");
  }

  /** A crash of Ceph's gateway can leave both an object and the upload that has its bytes. */
  @Test
  void aSweepSparesOnlyAnUploadThatMayHoldItsObjectsBytes() throws IOException {
    start("{}");
    String job = "_mayfly/jobs/1/";
    for (String name : List.of("completed", "abandoned")) {
      ObjectStore.Upload upload = store.upload(job + name);
      upload.write(1);
      upload.stage();
    }
    store.upload(job + "begun-twice").begin();
    store.put(job + "begun-twice", new byte[] {1});
    store.put(job + "completed", new byte[] {1});
    store.abortUploads(job);

    assertThat(store.unfinishedUploads(job))
        .map(ObjectStore.Unfinished::key)
        .containsExactly(job + "completed");
  }

  private void landACopy(String upload, byte content) {
    CRC32C crc = new CRC32C();
    crc.update(content);
    String checksum =
        Base64.getEncoder()
            .encodeToString(ByteBuffer.allocate(4).putInt((int) crc.getValue()).array());
    try (var sdk = AwsClientsTest.sdk(server.uri())) {
      sdk.uploadPart(
          part ->
              part.bucket(Fixtures.BUCKET)
                  .key("k")
                  .uploadId(upload)
                  .partNumber(1)
                  .checksumCRC32C(checksum),
          RequestBody.fromBytes(new byte[] {content}));
    }
  }
}
