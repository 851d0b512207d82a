package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.client.Profile;
import dev.mayfly.cluster.Secrets;
import dev.mayfly.storage.StorageSettings;
import dev.mayfly.storage.StoreKind;
import dev.mayfly.storage.http.ClearText;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code mayfly init}. */
@Command(
    description = "Write the secrets and the profile of a cluster on other machines.",
    sortOptions = false)
public final class InitCommand extends Subcommand {
  @Option(
      names = "--scheduler",
      paramLabel = "URL",
      split = ",",
      required = true,
      description = "The HTTP API of each member. With https, a certificate is generated.")
  private List<URI> schedulers;

  @Option(
      names = "--storage",
      paramLabel = "URL",
      split = ",",
      description = "Where your own store will run. Its keys are generated.")
  private List<URI> ownStore = new ArrayList<>();

  @Mixin private ExternalStoreOptions external;

  @Option(
      names = "--tls-name",
      paramLabel = "HOST",
      split = ",",
      description = "Other hosts that the certificate must cover, such as the platform's.")
  private List<String> otherHosts = new ArrayList<>();

  @Override
  protected boolean run() throws IOException {
    if (Files.exists(folder().resolve(Profile.FILE))) {
      throw new IOException(folder() + " already holds a cluster; name another with --cluster");
    }
    if (ownStore.isEmpty() == external.store().isEmpty()) {
      throw new IllegalArgumentException("give either --storage or --storage-endpoint");
    }
    Stream.concat(schedulers.stream(), ownStore.stream())
        .forEach(url -> ClearText.refuseTo(url, System.getenv()));
    StorageSettings storage =
        external
            .store()
            .map(Secrets::existingStore)
            .orElseGet(
                () -> Secrets.newStore(ownStore, StoreKind.fromEnvironment(System.getenv())));
    StoreTrial.costlyKind(storage).ifPresent(terminal()::note);
    List<String> hosts = new ArrayList<>();
    if (schedulers.stream().anyMatch(url -> "https".equals(url.getScheme()))) {
      Stream.concat(schedulers.stream(), ownStore.stream()).map(URI::getHost).forEach(hosts::add);
      hosts.addAll(otherHosts);
    }
    Secrets.generate(folder(), schedulers, storage, hosts);
    if (!ownStore.isEmpty() && System.getenv().getOrDefault(StoreKind.VARIABLE, "").isEmpty()) {
      Files.write(KeyReach.noteOfANewStore(folder()), new byte[0]);
    } else {
      Files.deleteIfExists(KeyReach.noteOfANewStore(folder()));
    }
    terminal().print("wrote " + folder() + "; copy it to each machine that runs a role");
    return true;
  }
}
