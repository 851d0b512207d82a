package dev.mayfly.system.manual;

import dev.mayfly.cluster.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a Markdown page tells its reader to do.
 *
 * <ul>
 *   <li>A block after a paragraph of only {@code `NAME`:} is a file to save.
 *   <li>A block of {@code sh} is run, unless it follows a comment that starts with "not run".
 *   <li>A block of {@code text} straight after that is what it prints.
 * </ul>
 */
final class Page {
  private static final Pattern BLOCK =
      Pattern.compile(
          """
          (?ms)^(?:`([^`\n]+)`:

          |(<!-- not run: [^\n]+
          ))?```(\\w+)
          (.*?)^```
          (?:
          ```text
          (.*?)^```$)?\
          """);

  sealed interface Step {}

  record Save(String name, String content) implements Step {}

  record Run(String script, @Nullable String shown) implements Step {}

  private Page() {}

  static List<Step> steps(String path) throws IOException {
    String text = Files.readString(Installation.find().home().resolve(path));
    List<Step> steps = new ArrayList<>();
    for (MatchResult block : BLOCK.matcher(text).results().toList()) {
      if (block.group(3).equals("text")) {
        throw new AssertionError(path + " shows output that follows no command: " + block.group());
      } else if (block.group(1) != null) {
        steps.add(new Save(block.group(1), block.group(4)));
      } else if (block.group(3).equals("sh") && block.group(2) == null) {
        steps.add(new Run(block.group(4), block.group(5)));
      }
    }
    return steps;
  }
}
