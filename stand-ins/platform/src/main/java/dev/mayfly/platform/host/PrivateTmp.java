package dev.mayfly.platform.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives a sandbox a {@code /tmp} of its own, as Lambda does. It is an overlay, so the sandbox still
 * reads the host's files there, and what it writes goes to a folder of layers that ends with it.
 *
 * @param enter the command that makes a mount namespace
 * @param options for the overlay. It is volatile, or each sandbox's end would sync the host's disk
 * @param leave the command that gives up the rights that mounting took
 * @param hostsOwn the folder of {@code /tmp} in which the host lives, which stays as it is, or ""
 */
record PrivateTmp(List<String> enter, String options, List<String> leave, String hostsOwn) {
  /** Names the folder that holds all that a sandbox has changed in {@code /tmp}. */
  static final String VARIABLE = "MAYFLY_TMP_CHANGES";

  private static final String CHANGES = "changes";
  private static final String WORK = "work";

  /** It starts in the layers' folder, since a mount's options can't spell every path. */
  private static final String SCRIPT =
      """
      set -e
      [ -z "$2" ] || exec 3<"$2"
      mount -t overlay -o "lowerdir=/tmp,upperdir=%s,workdir=%s,$1" overlay /tmp
      [ -z "$2" ] || mount --no-canonicalize --rbind /proc/self/fd/3 "$2"
      cd "$3"
      shift 3
      unset PWD OLDPWD
      exec "$@" 3<&-
      """
          .formatted(CHANGES, WORK);

  /** The ways to try: with the right to mount, and through a user namespace. */
  static List<PrivateTmp> ways(Path hostFolder) throws IOException {
    Path tmp = Path.of("/tmp").toRealPath();
    Path host = hostFolder.toRealPath();
    String own =
        host.startsWith(tmp) ? tmp.resolve(tmp.relativize(host).getName(0)).toString() : "";
    return List.of(
        new PrivateTmp(List.of("unshare", "--mount"), "volatile", List.of(), own),
        new PrivateTmp(
            List.of("unshare", "--mount", "--map-current-user", "--keep-caps"),
            "volatile,userxattr",
            List.of("setpriv", "--inh-caps=-all", "--ambient-caps=-all", "--"),
            own));
  }

  /** Makes the layers, and changes a process so that it starts as before, but over them. */
  void cover(ProcessBuilder process, Path layers) throws IOException {
    Files.createDirectories(changesIn(layers));
    Files.createDirectories(layers.resolve(WORK));
    List<String> command = new ArrayList<>(enter);
    command.addAll(List.of("sh", "-c", SCRIPT, "sh", options, hostsOwn));
    command.add(process.directory().toString());
    command.addAll(leave);
    command.addAll(process.command());
    process.command(command).directory(layers.toFile());
    process.environment().put(VARIABLE, changesIn(layers).toString());
  }

  static Path changesIn(Path layers) {
    return layers.resolve(CHANGES);
  }
}
