package dev.mayfly.replication;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Where the members are. Raft's configuration holds only their names, so a move needs no
 * reconfiguration. A stored move stands until the settings give that member a third address.
 * Thread-safe.
 */
final class AddressBook {
  /** A member at its new address, and how often it has moved. */
  record Move(Member to, int number) {}

  /** The configured address, the member at its new one, and the number, which 0.3.0 left out. */
  private static final Pattern LINE = Pattern.compile("(\\S+) (\\S+ \\S+ \\d+)(?: (\\d+))?");

  private final LogSettings settings;
  private final Path file;
  private final Map<String, Move> moved = new ConcurrentHashMap<>();

  AddressBook(LogSettings settings) throws IOException {
    this.settings = settings;
    this.file = settings.dir().resolve("moved-members.v1");
    List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
    for (String line : lines) {
      Matcher parts = LINE.matcher(line);
      if (!parts.matches()) {
        throw new IOException(file + " has a line that is no move: " + line);
      }
      Member to = parse(parts.group(2));
      int number = parts.group(3) == null ? 1 : Integer.parseInt(parts.group(3));
      // Settings that have caught up with a move must not let the replaced member back in.
      if (settings.members().stream()
          .filter(member -> member.name().equals(to.name()))
          .anyMatch(member -> member.address().equals(parts.group(1)) || member.equals(to))) {
        moved.put(to.name(), new Move(to, number));
      }
    }
  }

  static String format(Member member) {
    return member.name() + " " + member.host() + " " + member.port();
  }

  static Member parse(String text) throws IOException {
    String[] words = text.split(" ", -1);
    if (words.length != 3) {
      throw new IOException("not a member's name, host and port: " + text);
    }
    return new Member(words[0], words[1], Integer.parseInt(words[2]));
  }

  Member self() {
    return settings.self();
  }

  Quorum quorum() {
    return settings.quorum();
  }

  List<Member> members() {
    return settings.members().stream().map(m -> latest(m).to()).toList();
  }

  private Move latest(Member configured) {
    return moved.getOrDefault(configured.name(), new Move(configured, 0));
  }

  List<String> otherNames() {
    return members().stream().map(Member::name).filter(n -> !n.equals(settings.name())).toList();
  }

  Member other(String name) throws IOException {
    return members().stream()
        .filter(member -> member.name().equals(name) && !name.equals(settings.name()))
        .findAny()
        .orElseThrow(
            () -> new IOException(name + " is not among the other members " + otherNames()));
  }

  /** Keeps a replaced member out, so that its name never has two votes. */
  void checkCurrent(Member caller) throws IOException {
    Member current = other(caller.name());
    if (moved.containsKey(caller.name()) && !current.equals(caller)) {
      throw new IOException(
          caller.name() + " has been replaced by the one at " + current.address());
    }
  }

  /** Keeps members of three and of five apart, since their majorities need not meet. */
  void checkNames(List<Member> callersMembers) throws IOException {
    List<String> names = callersMembers.stream().map(Member::name).sorted().toList();
    if (!names.equals(settings.names())) {
      throw new IOException("its members are " + settings.names() + ", not " + names);
    }
  }

  /** One that missed a replacement would count the old member, and the others the new one. */
  void checkMoves(List<Member> callersMembers) throws IOException {
    for (Move move : moved.values()) {
      if (!callersMembers.contains(move.to())) {
        throw new IOException(
            "it has %s at %s; repeat that replacement"
                .formatted(move.to().name(), move.to().address()));
      }
    }
  }

  /**
   * Whether a member that knows only {@code its} moves may still count the one that this member has
   * replaced. Its answer gives no floor, so those that count the old one never make a majority.
   */
  boolean mayCountPredecessor(List<Move> its, List<Move> all) {
    return all.stream().anyMatch(move -> move.to().equals(self()))
        && its.stream().noneMatch(move -> move.to().equals(self()));
  }

  /**
   * A move that others know and this member does not, perhaps since its disk went back. With the
   * old member, and among five another that has missed it, it would make a majority.
   */
  Optional<Member> missed(List<Move> all) {
    return all.stream()
        .filter(move -> otherNames().contains(move.to().name()))
        .filter(move -> move.number() > latest(move.to()).number())
        .map(Move::to)
        .filter(member -> !members().contains(member))
        .findFirst();
  }

  List<Move> moved() {
    return List.copyOf(moved.values());
  }

  /**
   * Takes another member's word for a later move, if the settings agree. They alone refuse nobody.
   */
  synchronized void learn(Move move) throws IOException {
    if (!move.to().name().equals(settings.name())
        && move.number() > latest(move.to()).number()
        && settings.members().contains(move.to())) {
      store(move);
    }
  }

  synchronized void move(Member replacement) throws IOException {
    Move last = latest(other(replacement.name()));
    boolean repeated = last.number() > 0 && last.to().equals(replacement);
    store(repeated ? last : new Move(replacement, last.number() + 1));
  }

  private void store(Move move) throws IOException {
    Map<String, Move> next = new HashMap<>(moved);
    next.put(move.to().name(), move);
    StringBuilder text = new StringBuilder();
    for (Member configured : settings.members()) {
      Move now = next.get(configured.name());
      if (now != null) {
        text.append(configured.address() + " " + format(now.to()) + " " + now.number() + "\n");
      }
    }
    SyncedFiles.replace(file, text.toString().getBytes(StandardCharsets.UTF_8));
    moved.putAll(next);
  }
}
