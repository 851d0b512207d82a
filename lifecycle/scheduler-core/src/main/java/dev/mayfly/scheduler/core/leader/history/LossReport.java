package dev.mayfly.scheduler.core.leader.history;

import dev.mayfly.proto.CatalogRecord;
import dev.mayfly.proto.CommitSummary;
import dev.mayfly.proto.GrantRecord;
import dev.mayfly.protocol.CatalogObjects;
import dev.mayfly.scheduler.api.TryHeading;
import dev.mayfly.scheduler.core.state.catalog.Names;
import dev.mayfly.scheduler.core.state.jobs.Job;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an accepted loss gives up, in lines for the operator. */
final class LossReport {
  /** Of each kind, so that one answer can hold them. */
  private static final int MOST_LINES = 10_000;

  /** Of a statement's text. */
  private static final int MOST_CHARACTERS = 200;

  private static final class Section {
    private final List<String> lines = new ArrayList<>();
    private long leftOut;

    void add(String line) {
      if (lines.size() < MOST_LINES) {
        lines.add(line);
      } else {
        leftOut++;
      }
    }

    Stream<String> lines() {
      return Stream.concat(
          lines.stream(), leftOut == 0 ? Stream.empty() : Stream.of("and " + leftOut + " more"));
    }
  }

  private final Section commits = new Section();
  private final Section rights = new Section();
  private final Section others = new Section();

  private final List<String> earlier;

  /** It begins with the lines of a try that did not finish. */
  LossReport(List<String> earlier) {
    this.earlier = earlier;
  }

  List<String> lines() {
    return Stream.concat(
            earlier.stream(), Stream.of(commits, rights, others).flatMap(Section::lines))
        .map(line -> line.replaceAll("\\p{Cntrl}", " "))
        .distinct()
        .toList();
  }

  void commit(CommitSummary commit, @Nullable Job job, List<CatalogRecord> written) {
    StringBuilder line =
        new StringBuilder(
            "commit %d of job %s"
                .formatted(commit.getId().getSequence(), CatalogObjects.jobOf(commit)));
    if (!commit.getAnalyst().isEmpty()) {
      line.append(
          ", by %s at %s".formatted(commit.getAnalyst(), Instant.ofEpochMilli(commit.getAtMs())));
    }
    if (!commit.getKey().isEmpty()) {
      line.append(", with the key '%s'".formatted(commit.getKey()));
    }
    if (!commit.getRequest().isEmpty()) {
      line.append(
          ", which is only the record of the request %s to another catalog"
              .formatted(commit.getRequest()));
    }
    if (!written.isEmpty()) {
      line.append(", to ")
          .append(String.join(" and ", written.stream().map(LossReport::spell).toList()));
    }
    if (job != null && !job.spec().getName().isEmpty()) {
      line.append(": ").append(job.spec().getName());
    }
    String text = job == null ? "" : TryHeading.apart(job.spec().getSource(), false).text().strip();
    if (!text.isEmpty()) {
      line.append(": ");
      text.codePoints().limit(MOST_CHARACTERS).forEach(line::appendCodePoint);
      line.append(text.codePoints().count() > MOST_CHARACTERS ? "..." : "");
    }
    commits.add(line.toString());
  }

  void unnamedCommits(long count) {
    if (count > 0) {
      others.add(count + " more commits, whose jobs have left the history");
    }
  }

  void rights(CatalogRecord stored, CatalogRecord kept) {
    if (!stored.getOwner().equals(kept.getOwner())) {
      rights.add(
          "the ownership of %s by %s, so that it has no owner until an administrator sets one"
              .formatted(spell(stored), stored.getOwner()));
    }
    Set<GrantRecord> standing = new HashSet<>(kept.getGrantsList());
    for (GrantRecord grant : stored.getGrantsList()) {
      GrantRecord direct = grant.toBuilder().clearGrantor().build();
      if (Stream.of(grant, direct, direct.toBuilder().setGrantOption(true).build())
          .noneMatch(standing::contains)) {
        rights.add(
            "the grant of %s on %s to %s%s"
                .formatted(
                    grant.getPrivilege().name(),
                    spell(stored),
                    grant.getGrantee(),
                    grant.getGrantOption() ? " with the grant option" : ""));
      }
    }
  }

  void other(String line) {
    others.add(line);
  }

  static String spell(CatalogRecord entry) {
    return Names.of(entry.getName()).toString();
  }
}
