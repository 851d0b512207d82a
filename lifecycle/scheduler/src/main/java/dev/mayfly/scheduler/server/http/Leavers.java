package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Tells a user who has left from a new one of the same name, since rights go by name. It keeps a
 * record beside the users file, which schedulers may share. Each line of that is one fact: {@code
 * NAME HASH} for each token that a name last had, or a name and one of the words below.
 */
final class Leavers {
  private static final String LEFT = " left";

  /**
   * It has rights and no line, and the cluster can still go back to a release that keeps no record.
   * So a line that is there at the next start may be that of a user whom that release has served.
   */
  private static final String ABSENT = " absent";

  /** It may have jobs that were admitted with trust. */
  private static final String TRUSTED = " trusted";

  /** A line of the users file. */
  record Line(String name, String hash, boolean inherits) {
    Line {
      name = lower(name);
    }

    String token() {
      return name + " " + hash;
    }

    private boolean agreesWith(Set<String> facts) {
      return inherits || facts.contains(token()) || !facts.contains(name + LEFT);
    }
  }

  private final Path file;
  private Set<String> known = Set.of();
  private boolean isSaved = true;
  private boolean hasSeenLines;

  Leavers(Path users) {
    file = users.resolveSibling(users.getFileName() + "-seen").toAbsolutePath();
  }

  /**
   * Returns the names, in lower case, that only newcomers have taken from a leaver.
   *
   * @param hasLeft whether a name that has no sound line has left
   * @param heard what the other members {@link #agreedAmong agree on}, since this one may have been
   *     down
   */
  Set<String> takenOverIn(Collection<Line> lines, Predicate<String> hasLeft, Set<String> heard)
      throws IOException {
    reread();
    Set<String> facts = new HashSet<>(known);
    for (Line line : lines) {
      if (hasSeenLines && facts.contains(line.name() + ABSENT)) {
        facts.add(line.name() + LEFT);
      }
      if (!line.agreesWith(heard)) {
        facts.remove(line.token());
        heard.stream().filter(fact -> nameIn(fact).equals(line.name())).forEach(facts::add);
      }
    }
    hasSeenLines = true;
    Set<String> present =
        lines.stream()
            .filter(line -> line.agreesWith(facts))
            .map(Line::name)
            .collect(Collectors.toSet());
    Set<String> next = new TreeSet<>();
    lines.stream()
        .filter(line -> present.contains(line.name()))
        .map(Line::token)
        .forEach(next::add);
    for (String fact : facts) {
      String name = nameIn(fact);
      if (!present.contains(name) || fact.endsWith(TRUSTED)) {
        next.add(fact);
      }
      if (!present.contains(name) && isToken(fact) && hasLeft.test(name)) {
        next.add(name + LEFT);
      }
    }
    keep(next);
    return lines.stream()
        .map(Line::name)
        .filter(name -> !present.contains(name))
        .collect(Collectors.toSet());
  }

  /**
   * Notes those of these names that it has never seen with a token.
   *
   * @param isForGood false while the cluster can go back
   */
  void noteLeaversAmong(Set<String> names, boolean isForGood) throws IOException {
    reread();
    Set<String> seen = namesWith(Leavers::isToken);
    add(names.stream().filter(name -> !seen.contains(lower(name))), isForGood ? LEFT : ABSENT);
  }

  void noteTrusted(Stream<String> names) {
    add(names, TRUSTED);
  }

  void forgetTrust(Set<String> names) throws IOException {
    reread();
    Set<String> next = new TreeSet<>(known);
    names.forEach(name -> next.remove(name + TRUSTED));
    keep(next);
  }

  Set<String> onceTrusted() throws IOException {
    reread();
    return namesWith(fact -> fact.endsWith(TRUSTED));
  }

  /** The names that were seen to lose their tokens. Any other may just be missing from a copy. */
  Set<String> removed() {
    return namesWith(fact -> isToken(fact) && known.contains(nameIn(fact) + LEFT));
  }

  /** The facts that show who was removed, and with which tokens. */
  List<String> ofLeavers() {
    Set<String> removed = removed();
    return known.stream()
        .filter(fact -> removed.contains(nameIn(fact)) && (isToken(fact) || fact.endsWith(LEFT)))
        .toList();
  }

  /**
   * Joins what each of the other members has told. A name has left only if most of them say so,
   * since one may have had half a copy, or have been down while that user came back.
   */
  static Set<String> agreedAmong(Collection<Set<String>> told) {
    return told.stream()
        .flatMap(Set::stream)
        .filter(
            fact ->
                isToken(fact)
                    || 2 * told.stream().filter(each -> each.contains(fact)).count() > told.size())
        .collect(Collectors.toSet());
  }

  static String lower(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  private void add(Stream<String> names, String word) {
    Set<String> next = new TreeSet<>(known);
    names.forEach(name -> next.add(lower(name) + word));
    keep(next);
  }

  private Set<String> namesWith(Predicate<String> fact) {
    return known.stream().filter(fact).map(Leavers::nameIn).collect(Collectors.toSet());
  }

  private static boolean isToken(String fact) {
    return Stream.of(LEFT, ABSENT, TRUSTED).noneMatch(fact::endsWith);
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
