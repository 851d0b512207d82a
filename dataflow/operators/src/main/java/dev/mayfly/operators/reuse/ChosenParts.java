package dev.mayfly.operators.reuse;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.FileIndex;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.InputFile;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** The files of the parts that must be read. It equals only itself. */
final class ChosenParts implements FileIndex {
  private static final long serialVersionUID = 1;

  private final ArrayList<StoredField> fields;

  /** Only the first round of planning asks for them. */
  private final transient List<InputFile> files;

  ChosenParts(Plan.Scan scan, List<TableParts.Part> parts) {
    FileIndex whole = scan.index();
    fields = new ArrayList<>(whole == null ? List.of() : whole.fields());
    files = parts.stream().flatMap(part -> part.files().stream()).toList();
  }

  @Override
  public List<StoredField> fields() {
    return fields;
  }

  @Override
  public OptionalLong rows() {
    return OptionalLong.empty();
  }

  @Override
  public List<InputFile> files(List<Expr> conditions) {
    return files;
  }
}
