package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * Tells a user who has left from a new one of the same name, since rights go by name. It keeps a
 * record beside the users file, which schedulers may share: {@code NAME HASH} for each token that a
 * name last had, and {@code NAME left} while it has none.
 */
final class Leavers {
  private static final String LEFT = " left";

  /** A line of the users file. */
  record Line(String name, String hash, boolean inherits) {
    Line {
      name = name.toLowerCase(Locale.ROOT);
    }

    String token() {
      return name + " " + hash;
    }
  }

  private final Path file;
  private Set<String> known = Set.of();
  private boolean isSaved = true;

  Leavers(Path users) {
    file = users.resolveSibling(users.getFileName() + "-seen").toAbsolutePath();
  }

  /**
   * Returns the names, in lower case, that only newcomers have taken from a leaver.
   *
   * @param hasLeft whether a name that has no sound line has left
   */
  Set<String> takenOverIn(Collection<Line> lines, Predicate<String> hasLeft) throws IOException {
    reread();
    Set<String> present =
        lines.stream()
            .filter(
                line ->
                    line.inherits()
                        || known.contains(line.token())
                        || !known.contains(line.name() + LEFT))
            .map(Line::name)
            .collect(Collectors.toSet());
    Set<String> next = new TreeSet<>();
    lines.stream()
        .filter(line -> present.contains(line.name()))
        .map(Line::token)
        .forEach(next::add);
    for (String fact : known) {
      String name = nameIn(fact);
      if (!present.contains(name)) {
        next.add(fact);
        next.add(hasLeft.test(name) ? name + LEFT : fact);
      }
    }
    keep(next);
    return lines.stream()
        .map(Line::name)
        .filter(name -> !present.contains(name))
        .collect(Collectors.toSet());
  }

  /** Notes those of these names that it has never seen with a token. */
  void noteLeaversAmong(Set<String> names) throws IOException {
    reread();
    Set<String> seen = known.stream().map(Leavers::nameIn).collect(Collectors.toSet());
    Set<String> next = new TreeSet<>(known);
    names.stream()
        .map(name -> name.toLowerCase(Locale.ROOT))
        .filter(name -> !seen.contains(name))
        .forEach(name -> next.add(name + LEFT));
    keep(next);
  }

  private static String nameIn(String fact) {
    return fact.split(" ", 2)[0];
  }

  private void reread() throws IOException {
    if (isSaved && Files.exists(file)) {
      known = Set.copyOf(Files.readAllLines(file, UTF_8));
    }
  }

  private void keep(Set<String> next) {
    if (!next.equals(known)) {
      known = next;
      save();
    }
  }

  private void save() {
    try {
      Path draft = Files.createTempFile(file.resolveSibling(""), "users", ".tmp");
      Files.move(Files.write(draft, known, UTF_8), file, StandardCopyOption.ATOMIC_MOVE);
      isSaved = true;
    } catch (IOException e) {
      isSaved = false;
      LoggerFactory.getLogger(Leavers.class)
          .warn(
              "a restart will forget which users have left, since {} can't be written: {}",
              file,
              e.toString());
    }
  }
}
