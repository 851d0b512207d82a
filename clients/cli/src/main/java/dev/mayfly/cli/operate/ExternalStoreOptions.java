package dev.mayfly.cli.operate;

import dev.mayfly.cluster.ClusterSpec.ExternalStore;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.http.ClearText;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;

/** Where a store is that {@code up} does not start. */
final class ExternalStoreOptions {
  @Option(
      names = "--storage-endpoint",
      paramLabel = "URL",
      split = ",",
      description =
          "Use this S3 service, with MAYFLY_STORAGE_ACCESS_KEY and MAYFLY_STORAGE_SECRET_KEY.")
  private List<String> endpoints = new ArrayList<>();

  @Option(names = "--bucket", paramLabel = "NAME", description = "Its bucket (default: mayfly).")
  private String bucket = Secrets.BUCKET;

  @Option(names = "--region", paramLabel = "NAME", description = "Its region (default: us-east-1).")
  private String region = StorageSettings.DEFAULT_REGION;

  Optional<ExternalStore> store() {
    endpoints.forEach(url -> ClearText.refuseTo(URI.create(url), System.getenv()));
    return endpoints.isEmpty()
        ? Optional.empty()
        : Optional.of(new ExternalStore(List.copyOf(endpoints), bucket, region));
  }
}
