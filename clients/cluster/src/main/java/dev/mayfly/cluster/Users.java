package dev.mayfly.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.mayfly.client.PrivateFiles;
import dev.mayfly.protocol.Hashes;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/** The file in a cluster folder that tells schedulers who may use them. It holds no token. */
public final class Users {
  /** Its name in a cluster folder. */
  public static final String FILE = "users";

  /** How far a user is trusted. */
  public enum Trust {
    /** Runs SQL through a gateway, within their grants. */
    UNTRUSTED(" untrusted"),
    /** Also runs code, names locations and holds the bucket's keys. */
    TRUSTED(""),
    /** Also overrides owners, and repairs the cluster. */
    ADMIN(" admin");

    private final String suffix;

    Trust(String suffix) {
      this.suffix = suffix;
    }
  }

  private Users() {}

  /** Adds a user, and returns the token, which is not kept. */
  public static synchronized String add(Path folder, String name, Trust trust) throws IOException {
    if (!name.matches("\\w[\\w.@-]{0,63}")) {
      throw new IllegalArgumentException(
          "a user's name has up to 64 ASCII letters, digits and . _ @ -, unlike '" + name + "'");
    }
    if (name.equalsIgnoreCase("public")) {
      throw new IllegalArgumentException(
          "'public' stands for everyone in a GRANT, so it can't name a user");
    }
    Path file = folder.resolve(FILE);
    try (FileChannel lock = FileChannel.open(folder.resolve(FILE + ".lock"), CREATE, WRITE);
        FileLock _ = lock.lock()) {
      // Every byte stays as it is, whatever encoding an editor has used.
      String users =
          Files.exists(file)
              ? Files.readString(file, ISO_8859_1).strip()
              : "# NAME SHA256 [admin|untrusted]";
      if (users.lines().anyMatch(line -> line.strip().split("\\s", 2)[0].equalsIgnoreCase(name))) {
        throw new IOException("there is already a user '" + name + "' in " + file);
      }
      String token = Secrets.random();
      String hash = HexFormat.of().formatHex(Hashes.sha256().digest(token.getBytes(UTF_8)));
      String line = name + " " + hash + trust.suffix;
      PrivateFiles.write(file, (users + "\n" + line + "\n").getBytes(ISO_8859_1));
      return token;
    }
  }
}
