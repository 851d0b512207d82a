package dev.mayfly.platform.host;

import dev.mayfly.platform.profile.PlatformJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.core.JacksonException;

/**
 * The workers that a host can start. As Lambda keeps a function's earlier versions, a host keeps
 * the command of its previous alias, so that it can be upgraded while that one is still invoked.
 *
 * @param all the one that it was started with comes first
 */
public record Programs(List<Program> all) {
  private static final String FILE = "programs.json";

  /**
   * A worker's command line, in which {@code {tmp}} stands for its own folder, and {@code {memory}}
   * for its megabytes.
   *
   * @param alias empty if it stands for every alias
   */
  public record Program(String alias, List<String> command) {
    private boolean isInstalled() {
      return command.stream()
          .filter(word -> word.startsWith("/"))
          .allMatch(path -> Files.exists(Path.of(path)));
    }
  }

  /**
   * Notes a program in a host's folder, and returns it with the one before, if that is still there.
   */
  public static Programs deploy(Path folder, Program current) throws IOException {
    List<Program> all = new ArrayList<>(List.of(current));
    if (current.alias().isEmpty()) {
      return new Programs(all);
    }
    Path file = folder.resolve(FILE);
    read(file).stream()
        .filter(earlier -> !earlier.alias().equals(current.alias()) && earlier.isInstalled())
        .findFirst()
        .ifPresent(all::add);
    Path draft = folder.resolve(FILE + ".partial");
    Files.deleteIfExists(draft);
    Files.write(
        draft,
        PlatformJson.MAPPER.writeValueAsBytes(all),
        StandardOpenOption.CREATE_NEW,
        StandardOpenOption.SYNC);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    return new Programs(all);
  }

  private static List<Program> read(Path file) throws IOException {
    try {
      return Files.exists(file)
          ? List.of(PlatformJson.ofAnyRelease(Files.readAllBytes(file), Program[].class))
          : List.of();
    } catch (JacksonException e) {
      throw new IOException(file + " is damaged; delete it: " + PlatformJson.explain(e), e);
    }
  }

  /** None if it runs its one program for every alias. */
  List<String> aliases() {
    return all.stream().map(Program::alias).filter(alias -> !alias.isEmpty()).toList();
  }

  List<String> commandOf(String alias) {
    return all.stream()
        .filter(program -> program.alias().equals(alias))
        .findFirst()
        .orElse(all.getFirst())
        .command();
  }
}
