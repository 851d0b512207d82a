package dev.mayfly.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.mayfly.client.PrivateFiles;
import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.api.UserList.Change;
import dev.mayfly.scheduler.api.UserList.Trust;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/**
 * The file that names a new cluster's first users, and all users below level 7. It holds no token.
 */
public final class Users {
  /** Its name in a cluster folder. */
  public static final String FILE = "users";

  /**
   * Every name that the file has been seen to hold, since removing a user leaves no trace there.
   */
  static final String NAMES_FILE = "user-names";

  /** Where the schedulers of 0.6.0 noted who has left. */
  static final String SEEN_FILE = FILE + "-seen";

  /**
   * From level 7, the schedulers' copy of the log's users, and the name that they then give the
   * file.
   */
  public static final String KNOWN_FILE = FILE + "-known";

  static final String IMPORTED_FILE = FILE + "-imported";

  private Users() {}

  /** Whether a user of this name has been removed. */
  static boolean hasLeft(Path folder, String name) throws IOException {
    return (namesIn(folder.resolve(NAMES_FILE)).contains(name)
            || namesIn(folder.resolve(SEEN_FILE)).contains(name))
        && !has(folder, name);
  }

  static boolean has(Path folder, String name) throws IOException {
    return namesIn(folder.resolve(FILE)).contains(name);
  }

  private static Set<String> namesIn(Path file) throws IOException {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    if (Files.exists(file)) {
      Files.readAllLines(file, ISO_8859_1).stream()
          .map(line -> line.strip().split("\\s", 2)[0])
          .filter(name -> !name.isEmpty() && !name.startsWith("#"))
          .forEach(names::add);
    }
    return names;
  }

  /** Adds a line, and returns the token, which is not kept. */
  static String add(Path folder, String name, Trust trust) throws IOException {
    return add(folder, name, trust, false);
  }

  /** The same. Unless it inherits, schedulers refuse a user with the name of one who has left. */
  static synchronized String add(Path folder, String name, Trust trust, boolean inherits)
      throws IOException {
    String problem = Change.problemWith(name);
    if (problem != null) {
      throw new IllegalArgumentException(problem);
    }
    Path file = folder.resolve(FILE);
    try (FileChannel lock = FileChannel.open(folder.resolve(FILE + ".lock"), CREATE, WRITE);
        FileLock _ = lock.lock()) {
      // Every byte stays as it is, whatever encoding an editor has used.
      String users =
          Files.exists(file)
              ? Files.readString(file, ISO_8859_1).strip()
              : "# NAME SHA256 [admin|untrusted]";
      if (has(folder, name)) {
        throw new IOException("there is already a user '" + name + "' in " + file);
      }
      Set<String> names = namesIn(folder.resolve(NAMES_FILE));
      names.addAll(namesIn(file));
      names.add(name);
      PrivateFiles.write(
          folder.resolve(NAMES_FILE), (String.join("\n", names) + "\n").getBytes(ISO_8859_1));
      String token = Secrets.random();
      String standing = trust == Trust.TRUSTED ? "" : " " + trust.name().toLowerCase(Locale.ROOT);
      String line = name + " " + hashOf(token) + standing + (inherits ? " # inherits" : "");
      PrivateFiles.write(file, (users + "\n" + line + "\n").getBytes(ISO_8859_1));
      return token;
    }
  }

  static String hashOf(String token) {
    return HexFormat.of().formatHex(Hashes.sha256().digest(token.getBytes(UTF_8)));
  }
}
