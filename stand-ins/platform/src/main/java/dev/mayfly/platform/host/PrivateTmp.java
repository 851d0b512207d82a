package dev.mayfly.platform.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives a sandbox a {@code /tmp} of its own, as Lambda does. It is an overlay, so the sandbox still
 * reads the host's files there, and what it writes goes to a folder of layers that ends with it.
 *
 * @param enter the command that makes a mount namespace
 * @param options for the overlay. It is volatile, or each sandbox's end would sync the host's disk
 * @param leave the command that gives up the rights that mounting took
 * @param host the host's folder. If it is in {@code /tmp}, the folder there stays as it is
 * @param mounts the kernel's table of mounts. An overlay leaves out those below it
 */
record PrivateTmp(List<String> enter, String options, List<String> leave, Path host, Path mounts) {
  /** Names the folder that holds all that a sandbox has changed in {@code /tmp}. */
  static final String VARIABLE = "MAYFLY_TMP_CHANGES";

  private static final String CHANGES = "changes";
  private static final String WORK = "work";

  /** It starts in the layers' folder, since a mount's options can't spell every path. */
  private static final String SCRIPT =
      """
      set -e
      exec 3</tmp
      mount -t overlay -o "lowerdir=/tmp,upperdir=%s,workdir=%s,$1" overlay /tmp
      shift
      while [ -n "$1" ]; do
        [ ! -e "/tmp/$1" ] || mount --no-canonicalize --rbind "/proc/self/fd/3/$1" "/tmp/$1"
        shift
      done
      cd "$2"
      shift 2
      unset PWD OLDPWD
      exec "$@" 3<&-
      """
          .formatted(CHANGES, WORK);

  /** The ways to try: with the right to mount, and through a user namespace. */
  static List<PrivateTmp> ways(Path hostFolder, Path mounts) throws IOException {
    Path host = hostFolder.toRealPath();
    return List.of(
        new PrivateTmp(List.of("unshare", "--mount"), "volatile", List.of(), host, mounts),
        new PrivateTmp(
            List.of("unshare", "--mount", "--map-current-user", "--keep-caps"),
            "volatile,userxattr",
            List.of("setpriv", "--inh-caps=-all", "--ambient-caps=-all", "--"),
            host,
            mounts));
  }

  /** Makes the layers, and changes a process so that it starts as before, but over them. */
  void cover(ProcessBuilder process, Path layers) throws IOException {
    Files.createDirectories(changesIn(layers));
    Files.createDirectories(layers.resolve(WORK));
    List<String> command = new ArrayList<>(enter);
    command.addAll(List.of("sh", "-c", SCRIPT, "sh", options));
    command.addAll(uncovered());
    command.addAll(List.of("", process.directory().toString()));
    command.addAll(leave);
    command.addAll(process.command());
    process.command(command).directory(layers.toFile());
    process.environment().put(VARIABLE, changesIn(layers).toString());
  }

  /** What is bound back over the overlay, relative to {@code /tmp}. */
  private List<String> uncovered() throws IOException {
    Path tmp = Path.of("/tmp").toRealPath();
    Stream<Path> own =
        Stream.of(host)
            .filter(path -> path.startsWith(tmp))
            .map(path -> tmp.relativize(path).getName(0));
    Stream<Path> volumes =
        new String(Files.readAllBytes(mounts), UTF_8)
            .lines()
            .map(line -> Path.of(line.split(" ", -1)[1].translateEscapes()))
            .filter(path -> path.startsWith(tmp) && !path.equals(tmp))
            .map(tmp::relativize);
    return Stream.concat(own, volumes).map(Path::toString).distinct().toList();
  }

  static Path changesIn(Path layers) {
    return layers.resolve(CHANGES);
  }
}
