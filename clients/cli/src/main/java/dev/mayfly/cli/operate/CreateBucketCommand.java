package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.client.Profile;
import dev.mayfly.storage.RemoteStore;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.connect.Stores;
import dev.mayfly.storage.minio.StorageNodes;
import dev.mayfly.storage.s3.ScratchBuckets;
import java.io.IOException;
import java.nio.file.Files;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code mayfly create-bucket}. */
@Command(
    description = "Create the cluster's buckets, unless they exist. Waits for a starting store.")
public final class CreateBucketCommand extends Subcommand {
  @Option(
      names = "--scratch-buckets",
      paramLabel = "N",
      description = "Also create so many for large exchanges, as the schedulers will be told.")
  private int scratchBuckets;

  @Override
  protected boolean run() throws IOException {
    StorageSettings settings =
        StorageSettings.fromEnvironment(Profile.read(folder()).environment());
    ScratchBuckets.check(settings, scratchBuckets);
    try (RemoteStore store = Stores.open(settings)) {
      store.ensureBuckets(scratchBuckets);
    }
    boolean isMinio = StorageNodes.requireSyncing(settings);
    if (isMinio) {
      Files.deleteIfExists(KeyReach.noteOfANewStore(folder()));
    }
    terminal().print("the bucket " + settings.bucket() + " is ready");
    for (int number = 1; number <= scratchBuckets; number++) {
      terminal().print("so is " + StorageSettings.scratchBucket(settings.bucket(), number));
    }
    return true;
  }
}
