package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.client.Profile;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.minio.StorageNodes;
import java.io.IOException;
import java.nio.file.Files;
import picocli.CommandLine.Command;

/** {@code mayfly create-bucket}. */
@Command(description = "Create the cluster's bucket, unless it exists. Waits for a starting store.")
public final class CreateBucketCommand extends Subcommand {
  @Override
  protected boolean run() throws IOException {
    StorageSettings settings =
        StorageSettings.fromEnvironment(Profile.read(folder()).environment());
    try (RemoteStore store = Stores.open(settings)) {
      store.ensureBucket();
    }
    boolean isMinio = StorageNodes.requireSyncing(settings);
    if (isMinio) {
      Files.deleteIfExists(KeyReach.noteOfANewStore(folder()));
    }
    terminal().print("the bucket " + settings.bucket() + " is ready");
    return true;
  }
}
