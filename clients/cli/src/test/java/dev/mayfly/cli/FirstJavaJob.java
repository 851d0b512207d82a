package dev.mayfly.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The Maven project of docs/first-java-job.md, copied from that page as a reader would. */
final class FirstJavaJob {
  private static final Pattern FILE = Pattern.compile("(?ms)^`([^`\n]+)`:\n\n```\\w+\n(.*?)^```");

  private FirstJavaJob() {}

  /** Builds and tests it against a release's artifacts, and returns its JAR. */
  static Path build(Path release, Path scratch) throws Exception {
    Path project = scratch.resolve("totals");
    Matcher block = FILE.matcher(Files.readString(release.resolve("docs/first-java-job.md")));
    while (block.find()) {
      Path file = project.resolve(block.group(1));
      Files.createDirectories(file.getParent());
      Files.writeString(file, block.group(2));
    }
    // The build's own repository supplies the libraries, and must not get Mayfly's artifacts.
    Path repository = scratch.resolve("repository");
    Path shared = Path.of(System.getProperty("maven.repository"));
    linkAllBut("dev", shared, repository);
    linkAllBut("mayfly", shared.resolve("dev"), repository.resolve("dev"));
    new Shell(Path.of("cp"), release).ok("-R", "maven/.", repository.toString());

    String log =
        new Shell(Path.of(System.getProperty("maven.command")), project)
            .ok("-B", "-Dmaven.repo.local=" + repository, "package");

    assertThat(log).contains("Tests run: 1, Failures: 0, Errors: 0, Skipped: 0");
    return project.resolve("target/totals-1.0.jar");
  }

  private static void linkAllBut(String name, Path from, Path to) throws IOException {
    Files.createDirectories(to);
    try (DirectoryStream<Path> entries =
        Files.newDirectoryStream(Files.createDirectories(from), entry -> !entry.endsWith(name))) {
      for (Path entry : entries) {
        Files.createSymbolicLink(to.resolve(entry.getFileName()), entry);
      }
    }
  }
}
