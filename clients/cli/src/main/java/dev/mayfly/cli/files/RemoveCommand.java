package dev.mayfly.cli.files;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.RefusedException;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.api.OutputPaths;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.storage.ObjectInfo;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mayfly rm}. */
@Command(description = "Remove an output, with all its versions and their data.")
public final class RemoveCommand extends ReportingCommand {
  @Parameters(paramLabel = "PATH", description = "An output path.")
  private String output;

  @Option(
      names = {"-r", "--recursive"},
      description = "Remove every output at or under PATH. Input files stay.")
  private boolean recursive;

  /** The output paths that were removed, and the manifests that were deleted. */
  record Result(List<String> removed, List<String> manifests) {}

  /** An output that may not be removed fails the command, but does not stop the others. */
  @Override
  protected boolean run() throws IOException {
    try (MayflyClient client = connect()) {
      List<String> paths = paths(client, OutputPaths.normalise(output));
      List<String> removed = new ArrayList<>();
      List<Manifest> deleted = new ArrayList<>();
      boolean refused = false;
      for (String path : paths) {
        try {
          List<Manifest> versions = client.remove(path);
          deleted.addAll(versions);
          if (!versions.isEmpty()) {
            removed.add(path);
          }
        } catch (RefusedException e) {
          if (paths.size() == 1 || e.refusal().reason() == Refusal.Reason.STALE) {
            throw e;
          }
          terminal().note("mayfly: " + e.getMessage());
          refused = true;
        }
      }
      String line =
          Amounts.format(
              "removed %s, and deleted %s (%s)",
              paths.size() == 1
                  ? paths.getFirst()
                  : Amounts.count(removed.size(), "output") + " in " + output,
              Amounts.count(deleted.size(), "version"),
              Amounts.bytes(deleted.stream().mapToLong(Manifest::bytes).sum()));
      report(
          new Result(removed, deleted.stream().map(old -> old.key().toString()).toList()),
          List.of(line));
      return !refused;
    }
  }

  /** Inner paths come first. Removed ones are included, since their data may be left. */
  private List<String> paths(MayflyClient client, String path) throws IOException {
    List<ObjectInfo> listed =
        new ArrayList<>(client.reading(() -> client.store().list(path + "/")));
    client.reading(() -> client.store().head(path)).ifPresent(listed::add);
    Set<String> keys = listed.stream().map(ObjectInfo::key).collect(Collectors.toSet());
    List<String> found =
        keys.stream()
            .flatMap(key -> ManifestKey.parse(key).stream())
            // A file may have taken the name of a removed output.
            .filter(key -> !(key.isTombstone() && keys.contains(key.path())))
            .map(ManifestKey::path)
            .distinct()
            .sorted()
            .toList();
    if (found.isEmpty()) {
      throw new IOException("nothing is published at '" + path + "', and rm removes only outputs");
    }
    if (!recursive && !found.contains(path)) {
      throw new IOException(
          "'%s' is a folder of outputs, such as '%s'; add --recursive to remove them all"
              .formatted(path, found.getFirst()));
    }
    return recursive ? found.reversed() : List.of(path);
  }
}
