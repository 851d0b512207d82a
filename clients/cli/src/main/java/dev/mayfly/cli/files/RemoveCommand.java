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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
      String named = OutputPaths.normalise(output);
      List<ManifestKey> found = manifestsAt(client, named);
      Set<String> lost = new HashSet<>(client.api().outputsUnder(named + "/"));
      found.forEach(key -> lost.remove(key.path()));
      List<String> paths = paths(named, found, lost);
      List<String> removed = new ArrayList<>();
      List<Manifest> deleted = new ArrayList<>();
      boolean refused = false;
      for (String path : paths) {
        try {
          List<Manifest> versions = client.remove(path);
          deleted.addAll(versions);
          if (!versions.isEmpty() || lost.contains(path)) {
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
      if (!recursive && removed.isEmpty()) {
        // It was removed before, and may have become a folder since.
        requireNoFolder(named, ManifestKey.withoutRemoved(found, ManifestKey::toString));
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

  /** Those at or under a path. Tombstones are included, since their data may be left. */
  private static List<ManifestKey> manifestsAt(MayflyClient client, String path)
      throws IOException {
    List<ObjectInfo> listed =
        new ArrayList<>(client.reading(() -> client.store().list(path + "/")));
    client.reading(() -> client.store().head(path)).ifPresent(listed::add);
    Set<String> keys = listed.stream().map(ObjectInfo::key).collect(Collectors.toSet());
    return listed.stream()
        .flatMap(object -> ManifestKey.parse(object.key()).stream())
        // A file may have taken the name of a removed output.
        .filter(key -> !(key.isTombstone() && keys.contains(key.path())))
        .toList();
  }

  /** Inner paths come first. */
  private List<String> paths(String path, List<ManifestKey> found, Set<String> lost)
      throws IOException {
    if (!recursive && lost.contains(path)) {
      return List.of(path);
    }
    if (found.isEmpty() && (lost.isEmpty() || !recursive)) {
      throw new IOException("nothing is published at '" + path + "', and rm removes only outputs");
    }
    if (recursive) {
      return Stream.concat(found.stream().map(ManifestKey::path), lost.stream())
          .distinct()
          .sorted()
          .toList()
          .reversed();
    }
    requireNoFolder(path, found);
    return List.of(path);
  }

  private static void requireNoFolder(String path, List<ManifestKey> found) throws IOException {
    if (!found.isEmpty() && found.stream().noneMatch(key -> key.path().equals(path))) {
      throw new IOException(
          "'%s' is a folder of outputs, such as '%s'; add --recursive to remove them all"
              .formatted(path, found.getFirst().path()));
    }
  }
}
