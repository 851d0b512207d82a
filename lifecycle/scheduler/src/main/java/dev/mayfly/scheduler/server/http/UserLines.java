package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.proto.UserRecord.Trust;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one reading of the users file says.
 *
 * @param openEnded the token's hash on a last line that a word of trust may yet follow
 */
record UserLines(List<Line> sound, List<String> problems, @Nullable String openEnded) {
  record Line(String name, String hash, Trust trust, boolean inherits) {}

  private static final Pattern LINE =
      Pattern.compile(
          "(\\S{1,64})\\s+(\\p{XDigit}{64})(?:\\s+(admin|untrusted))?(?:\\s+#.*)?", Pattern.DOTALL);

  private static final Pattern INHERITS = Pattern.compile("\\s#\\s*inherits\\b");
  private static final String NOT_UTF_8 = "\uFFFD";

  static UserLines of(byte[] bytes) {
    Set<String> hashes = new HashSet<>();
    List<String> problems = new ArrayList<>();
    List<Line> sound = new ArrayList<>();
    String openEnded = null;
    String text = new String(bytes, UTF_8);
    List<String> lines = text.lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).replace("\uFEFF", "").strip();
      Matcher user = LINE.matcher(line);
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      if (!user.matches() || user.group(1).contains(NOT_UTF_8)) {
        problems.add("line " + (i + 1) + " is not like NAME SHA256_OF_TOKEN [admin|untrusted]");
        continue;
      }
      String hash = user.group(2).toLowerCase(Locale.ROOT);
      String word = user.group(3);
      if (!hashes.add(hash)) {
        problems.add("line " + (i + 1) + " repeats an earlier line's token");
        continue;
      }
      Trust trust =
          word == null ? Trust.TRUSTED : word.equals("admin") ? Trust.ADMIN : Trust.UNTRUSTED;
      sound.add(new Line(user.group(1), hash, trust, INHERITS.matcher(line).find()));
      if (word == null && i == lines.size() - 1 && !text.endsWith("\n")) {
        openEnded = hash;
      }
    }
    return new UserLines(sound, problems, openEnded);
  }
}
