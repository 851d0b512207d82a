package dev.mayfly.operators.planner.inputs;

import dev.mayfly.api.plan.FileIndex;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.formats.TableOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a scan's options and index ask of whoever reads its files. */
final class ScanOptions {
  private ScanOptions() {}

  static boolean hidesRows(Plan.Scan scan) {
    return scan.options().containsKey(TableOptions.HIDES_ROWS);
  }

  static @Nullable List<StoredField> fieldIds(Plan.Scan scan) {
    FileIndex index = scan.index();
    return index == null || index.fields().isEmpty() ? null : List.copyOf(index.fields());
  }
}
