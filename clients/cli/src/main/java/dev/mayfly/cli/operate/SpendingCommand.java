package dev.mayfly.cli.operate;

import dev.mayfly.cli.ReportingCommand;
import dev.mayfly.cli.text.Amounts;
import dev.mayfly.scheduler.api.SpendingStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code mayfly spending}. */
@Command(description = "Show what analysts have spent today, or set their daily caps.")
public final class SpendingCommand extends ReportingCommand {
  @Parameters(arity = "0..1", paramLabel = "ANALYST", description = "Only this analyst.")
  private @Nullable String analyst;

  @Option(names = "--default", description = "Change the cap of all who have none of their own.")
  private boolean forEveryone;

  @Option(names = "--cap", paramLabel = "DOLLARS", description = "Set the cap.")
  private @Nullable Double cap;

  @Option(names = "--remove-cap", description = "Remove it. An analyst then has the default.")
  private boolean remove;

  @Override
  protected boolean run() throws IOException {
    SpendingStatus all = cap != null || remove ? change() : api().spending();
    List<SpendingStatus.Account> shown =
        all.analysts().stream()
            .filter(each -> analyst == null || analyst.equals(each.analyst()))
            .toList();
    List<String> lines = new ArrayList<>();
    lines.add("spending on " + all.day() + " (UTC); the default is " + describe(all.defaultCap()));
    shown.forEach(
        each ->
            lines.add(
                each.analyst()
                    + ": "
                    + Amounts.dollars(each.dollars())
                    + ", with "
                    + describe(each.cap())));
    if (shown.isEmpty()) {
      lines.add("nothing has been spent");
    }
    report(new SpendingStatus(all.day(), all.defaultCap(), shown), lines);
    return true;
  }

  private SpendingStatus change() throws IOException {
    String name = Objects.requireNonNullElse(analyst, "");
    if (name.isEmpty() != forEveryone || (cap != null && remove)) {
      throw new IllegalArgumentException(
          "give either an analyst or --default, and either --cap or --remove-cap");
    }
    return api().setCap(name, cap);
  }

  private static String describe(@Nullable Double dollars) {
    return dollars == null ? "no cap" : "a cap of " + Amounts.dollars(dollars);
  }
}
