package dev.mayfly.scheduler.server.chores;

import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Works only on the disk that holds a witness, though requests outlast restarts. */
record WitnessedWork(ObjectStore store, String witness, Reader reader) {
  /** Does work that changes nothing. */
  interface Reader {
    Event.ChoreResult read(Effect.StorageWork work) throws IOException;
  }

  Event.ChoreResult run(Effect.StorageWork work) throws IOException {
    if (!store.has(witness)) {
      return new Event.OtherDisk();
    }
    Event.ChoreResult result = new Event.Done();
    switch (work) {
      case Effect.Put(var key, var bytes) -> put(key, bytes.toByteArray());
      case Effect.Reissue(var key, var version) -> {
        Manifest again = new Manifests(store).read(key).asVersion(version);
        put(again.key().toString(), again.toBytes());
      }
      case Effect.Delete(var keys) -> {
        var _ = store.deleteCleanly(keys, gate());
      }
      case Effect.FindKey(var key) ->
          result = new Event.Listed(store.has(key, gate()) ? List.of(key) : List.of());
      default -> result = reader.read(work);
    }
    // Another disk may have answered a read, or have had the object already.
    requireWitness();
    return result;
  }

  /** Only the disk that began an upload can complete it. */
  private void put(String key, byte[] bytes) throws IOException {
    if (store.has(key)
        && Arrays.equals(ChoreRunner.small(store, key, bytes.length).toByteArray(), bytes)) {
      return;
    }
    try (ObjectStore.Upload upload = store.upload(key)) {
      upload.write(bytes);
      upload.stage();
      requireWitness();
      var _ = upload.commit();
    }
  }

  private ObjectStore.Gate gate() {
    return new ObjectStore.Gate() {
      @Override
      public void pass() throws IOException {
        requireWitness();
      }

      @Override
      public Optional<String> witness() {
        return Optional.of(witness);
      }
    };
  }

  private void requireWitness() throws IOException {
    if (!store.has(witness)) {
      throw new IOException("storage has changed its disk");
    }
  }
}
