package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.client.Profile;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.cluster.LocalCluster;
import dev.mayfly.scheduler.api.MemberStatus;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code mayfly member grow}. */
@Command(
    name = "grow",
    description = {
      "Grow a running cluster from three schedulers to five.",
      "On several machines, it says what is left to do, and then adds the new ones to the profile."
    })
final class GrowCommand extends Subcommand {
  @Parameters(
      arity = "0..2",
      paramLabel = "URL",
      description = "On several machines, the APIs of the two new schedulers.")
  private List<URI> added = new ArrayList<>();

  @Override
  protected boolean run() throws IOException {
    Optional<LocalCluster> local = LocalCluster.find(folder());
    if (added.size() != (local.isPresent() ? 0 : 2)) {
      throw new IllegalArgumentException(
          local.isPresent()
              ? "a local cluster chooses its own ports, so give no URL"
              : "give the URLs of the two new schedulers");
    }
    if (local.isPresent()) {
      local.get().grow();
    } else {
      confirm(Profile.read(folder()));
    }
    terminal().print("the cluster has five schedulers");
    return true;
  }

  private void confirm(Profile before) throws IOException {
    List<URI> checked = new Profile(added, before.token(), before.environment()).schedulers();
    List<URI> urls =
        Stream.concat(before.schedulers().stream(), checked.stream()).distinct().toList();
    SchedulerApi api = api();
    Set<String> ready = new HashSet<>();
    List<String> problems = new ArrayList<>();
    for (URI url : urls) {
      try {
        MemberStatus status = api.member(url);
        if (status.takesPartAmongFive()) {
          ready.add(status.name());
        } else {
          problems.add(status.name() + ": " + status.whyNotAmongFive());
        }
      } catch (IOException e) {
        problems.add(url + ": " + e.getMessage() + "; start it with all five as --member");
      }
    }
    if (!problems.isEmpty()) {
      throw new IOException("the cluster has not grown yet. " + String.join(". ", problems));
    }
    if (ready.size() != 5) {
      throw new IOException(urls + " lead to " + ready.size() + " schedulers, not five");
    }
    new Profile(urls, before.token(), before.environment()).write(folder());
  }
}
