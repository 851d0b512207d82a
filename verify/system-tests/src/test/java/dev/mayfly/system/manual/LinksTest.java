package dev.mayfly.system.manual;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.cluster.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Links between the checkout's Markdown files, with anchors as GitHub makes them. */
class LinksTest {
  private static final Pattern FENCED = Pattern.compile("(?ms)^ *```.*?^ *```$");
  private static final Pattern CODE = Pattern.compile("`[^`\n]*`");
  private static final Pattern LINK = Pattern.compile("]\\((?!\\w+:)([^)#\\s]*)(?:#([^)]*))?\\)");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

  private final Path home = Installation.find().home();

  @Test
  void everyLinkLeadsToAFileAndAHeading() throws IOException {
    List<Path> pages = new ArrayList<>(pagesIn(home, 1));
    pages.addAll(pagesIn(home.resolve("docs"), Integer.MAX_VALUE));
    pages.addAll(pagesIn(home.resolve("journal"), Integer.MAX_VALUE));
    pages.addAll(pagesIn(home.resolve("verify"), 2));
    List<String> broken = new ArrayList<>();
    for (Path page : pages) {
      brokenLinks(page).forEach(link -> broken.add(home.relativize(page) + ": " + link));
    }

    assertThat(broken).isEmpty();
  }

  @Test
  void theIndexNamesEveryPageOfTheManual() throws IOException {
    Path index = home.resolve("docs/README.md");
    List<Path> named = links(index).stream().map(link -> target(index, link)).toList();

    assertThat(pagesIn(home.resolve("docs"), Integer.MAX_VALUE))
        .filteredOn(page -> !page.equals(index))
        .isNotEmpty()
        .isSubsetOf(named);
  }

  @Test
  void aMissingFileOrHeadingIsFound(@TempDir Path folder) throws IOException {
    String text =
        """
        # A `key`'s use
        # A `key`'s use
        [a](#a-keys-use) [b](page.md#a-keys-use-1) [c](https://example.com/c) `[d](code)`
        [e](gone.md) [f](#comment)
        ```sh
        # comment
        ```
        """;

    assertThat(brokenLinks(Files.writeString(folder.resolve("page.md"), text)))
        .containsExactly("](gone.md)", "](#comment)");
  }

  private static List<Path> pagesIn(Path folder, int depth) throws IOException {
    try (Stream<Path> files = Files.walk(folder, depth)) {
      return files.filter(file -> file.toString().endsWith(".md")).toList();
    }
  }

  private static List<String> brokenLinks(Path page) throws IOException {
    List<String> broken = new ArrayList<>();
    for (MatchResult link : links(page)) {
      Path target = target(page, link);
      String anchor = link.group(2);
      if (!Files.exists(target) || (anchor != null && !anchors(target).contains(anchor))) {
        broken.add(link.group());
      }
    }
    return broken;
  }

  private static List<MatchResult> links(Path page) throws IOException {
    return LINK.matcher(CODE.matcher(prose(page)).replaceAll("")).results().toList();
  }

  private static Path target(Path page, MatchResult link) {
    return link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1)).normalize();
  }

  private static Set<String> anchors(Path page) throws IOException {
    Set<String> anchors = new HashSet<>();
    for (MatchResult heading : HEADING.matcher(prose(page)).results().toList()) {
      String words = heading.group(1).toLowerCase(Locale.ROOT).replaceAll("]\\([^)]*\\)", "");
      String anchor = words.replaceAll("(?U)[^\\w -]", "").replace(' ', '-');
      String numbered = anchor;
      for (int repeat = 1; !anchors.add(numbered); repeat++) {
        numbered = anchor + "-" + repeat;
      }
    }
    return anchors;
  }

  private static String prose(Path page) throws IOException {
    return FENCED.matcher(Files.readString(page)).replaceAll("");
  }
}
