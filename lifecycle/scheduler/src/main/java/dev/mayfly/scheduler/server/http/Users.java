package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.protocol.Hashes;
import dev.mayfly.scheduler.core.Event.Caller;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The users file, which is read again whenever it has changed. Thread-safe. */
public final class Users {
  private static final Logger LOG = LoggerFactory.getLogger(Users.class);
  private static final Pattern LINE =
      Pattern.compile("(\\S{1,64})\\s+(\\p{XDigit}{64})(\\s+admin)?(?:\\s+#.*)?");

  private record Version(FileTime modified, long size, @Nullable Object identity) {}

  private final Path file;
  private Map<String, Caller> byTokenHash = Map.of();
  private @Nullable Version loaded;

  /** Reads the file, which must be there and well formed. */
  public Users(Path file) throws IOException {
    this.file = file;
    List<String> problems;
    try {
      problems = loadIfChanged();
    } catch (IOException e) {
      throw new IOException("cannot read the users file: " + e, e);
    }
    if (!problems.isEmpty()) {
      throw new IOException(problems.getFirst());
    }
  }

  /** Returns the user whose token this is. */
  synchronized Optional<Caller> find(String token) {
    try {
      // A bad line is skipped, so that a typo cannot keep a removed user's token alive.
      loadIfChanged().forEach(LOG::warn);
    } catch (IOException e) {
      if (loaded != null) {
        LOG.warn("keeping the last users, since the file cannot be read: {}", e.toString());
      }
      loaded = null;
    }
    String hash = HexFormat.of().formatHex(Hashes.sha256().digest(token.getBytes(UTF_8)));
    return Optional.ofNullable(byTokenHash.get(hash));
  }

  private List<String> loadIfChanged() throws IOException {
    BasicFileAttributes now = Files.readAttributes(file, BasicFileAttributes.class);
    Version version = new Version(now.lastModifiedTime(), now.size(), now.fileKey());
    if (version.equals(loaded)) {
      return List.of();
    }
    Map<String, Caller> users = new HashMap<>();
    List<String> problems = new ArrayList<>();
    List<String> lines = Files.readAllLines(file);
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).replace("\uFEFF", "").strip();
      Matcher user = LINE.matcher(line);
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      if (!user.matches()) {
        problems.add(file + " line " + (i + 1) + " is not like NAME SHA256_OF_TOKEN [admin]");
      } else if (users.putIfAbsent(
              user.group(2).toLowerCase(Locale.ROOT),
              new Caller(user.group(1), user.group(3) != null))
          != null) {
        problems.add(file + " line " + (i + 1) + " repeats an earlier line's token");
      }
    }
    byTokenHash = users;
    loaded = version;
    return problems;
  }
}
