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

  private Users() {}

  /** Adds a user, and returns the token, which is not kept. */
  public static synchronized String add(Path folder, String name, boolean admin)
      throws IOException {
    if (!name.matches("\\w[\\w.@-]{0,63}")) {
      throw new IllegalArgumentException(
          "a user's name has up to 64 ASCII letters, digits and . _ @ -, unlike '" + name + "'");
    }
    Path file = folder.resolve(FILE);
    try (FileChannel lock = FileChannel.open(folder.resolve(FILE + ".lock"), CREATE, WRITE);
        FileLock _ = lock.lock()) {
      // Every byte stays as it is, whatever encoding an editor has used.
      String users =
          Files.exists(file) ? Files.readString(file, ISO_8859_1).strip() : "# NAME SHA256 [admin]";
      if (users.lines().anyMatch(line -> line.strip().split("\\s", 2)[0].equals(name))) {
        throw new IOException("there is already a user '" + name + "' in " + file);
      }
      String token = Secrets.random();
      String hash = HexFormat.of().formatHex(Hashes.sha256().digest(token.getBytes(UTF_8)));
      String line = name + " " + hash + (admin ? " admin" : "");
      PrivateFiles.write(file, (users + "\n" + line + "\n").getBytes(ISO_8859_1));
      return token;
    }
  }
}
