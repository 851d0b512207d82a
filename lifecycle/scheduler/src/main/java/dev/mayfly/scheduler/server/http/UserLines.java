package dev.mayfly.scheduler.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.scheduler.core.Event.Caller;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one reading of the users file says.
 *
 * @param unclear the first word of each line that has a problem, in lower case
 * @param openEnded the token's hash on a last line that a word of trust may yet follow
 * @param isCutOff whether it ends in the middle of a line that is sound so far, as half a copy does
 */
record UserLines(
    Map<String, Access> byTokenHash,
    List<Leavers.Line> sound,
    List<String> problems,
    Set<String> unclear,
    @Nullable String openEnded,
    boolean isCutOff) {
  private static final Pattern LINE =
      Pattern.compile(
          "(\\S{1,64})\\s+(\\p{XDigit}{64})(?:\\s+(admin|untrusted))?(?:\\s+#.*)?", Pattern.DOTALL);

  private static final Pattern START =
      Pattern.compile("\\S{1,64}(?:\\s+(?:\\p{XDigit}{0,63}|\\p{XDigit}{64}\\s+(\\w+)))?");

  private static final Pattern INHERITS = Pattern.compile("\\s#\\s*inherits\\b");
  private static final String NOT_UTF_8 = "\uFFFD";

  static UserLines of(byte[] bytes) {
    Map<String, Access> users = new HashMap<>();
    List<String> problems = new ArrayList<>();
    List<Leavers.Line> sound = new ArrayList<>();
    Set<String> unclear = new HashSet<>();
    String openEnded = null;
    boolean isCutOff = false;
    String text = new String(bytes, UTF_8);
    List<String> lines = text.lines().toList();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).replace("\uFEFF", "").strip();
      Matcher user = LINE.matcher(line);
      boolean isUnended = i == lines.size() - 1 && !text.endsWith("\n");
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      if (!user.matches() || user.group(1).contains(NOT_UTF_8)) {
        problems.add("line " + (i + 1) + " is not like NAME SHA256_OF_TOKEN [admin|untrusted]");
        isCutOff = isUnended && isStartOfALine(line);
        unclear.add(line.split("\\s", 2)[0].toLowerCase(Locale.ROOT));
        continue;
      }
      String hash = user.group(2).toLowerCase(Locale.ROOT);
      String trust = user.group(3);
      var caller = new Caller(user.group(1), "admin".equals(trust));
      if (users.putIfAbsent(hash, new Access(caller, !"untrusted".equals(trust), false)) != null) {
        problems.add("line " + (i + 1) + " repeats an earlier line's token");
        unclear.add(user.group(1).toLowerCase(Locale.ROOT));
        continue;
      }
      sound.add(new Leavers.Line(user.group(1), hash, INHERITS.matcher(line).find()));
      if (isUnended && trust == null) {
        openEnded = hash;
      }
    }
    return new UserLines(users, sound, problems, unclear, openEnded, isCutOff);
  }

  private static boolean isStartOfALine(String text) {
    Matcher start = START.matcher(text);
    return start.matches()
        && (start.group(1) == null
            || "admin".startsWith(start.group(1))
            || "untrusted".startsWith(start.group(1)));
  }
}
