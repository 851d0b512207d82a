package dev.mayfly.cli.operate;

import dev.mayfly.cli.Subcommand;
import dev.mayfly.scheduler.api.catalog.Unsettled;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code mayfly settle}. */
@Command(
    description =
        "List the commits to other catalogs whose outcomes are not known, or decide one that its"
            + " table can't show.")
public final class SettleCommand extends Subcommand {
  @ArgGroup private @Nullable Choice choice;

  private static final class Choice {
    @Option(
        names = "--applied",
        paramLabel = "REQUEST",
        description = "The table has its rows. Its job succeeds, and its key is spent.")
    @Nullable String applied;

    @Option(
        names = "--not-applied",
        paramLabel = "REQUEST",
        description =
            "The table has not taken it, and never will. Its job fails, and its key is free.")
    @Nullable String notApplied;

    @Option(
        names = "--adopt",
        paramLabel = "UUID/COMMIT",
        description =
            "Write a table again after a restore, although the keys of its latest commits may look"
                + " new.")
    @Nullable String adopted;

    Unsettled.Decision decision() {
      if (adopted == null) {
        return applied == null
            ? new Unsettled.Decision(
                Unsettled.Verdict.NOT_APPLIED, Objects.requireNonNull(notApplied), null)
            : new Unsettled.Decision(Unsettled.Verdict.APPLIED, applied, null);
      }
      int slash = adopted.indexOf('/');
      if (slash < 0) {
        throw new IllegalArgumentException(
            "--adopt takes UUID/COMMIT, as the refused job's error gives it");
      }
      return new Unsettled.Decision(
          Unsettled.Verdict.ADOPT, adopted.substring(slash + 1), adopted.substring(0, slash));
    }
  }

  @Override
  protected boolean run() throws IOException {
    List<Unsettled> left =
        choice == null ? api().catalog().unsettled() : api().catalog().decide(choice.decision());
    if (choice != null) {
      terminal().print("the decision is logged");
    } else if (left.isEmpty()) {
      terminal().print("every commit to another catalog is settled");
    }
    for (Unsettled request : left) {
      terminal()
          .print(
              "%s, to %s%s, sealed at %s: %s"
                  .formatted(
                      request.name(),
                      request.table(),
                      request.key().isEmpty() ? "" : " under the key '" + request.key() + "'",
                      Instant.ofEpochMilli(request.sealedAt()),
                      request.waitsFor()));
    }
    return true;
  }
}
