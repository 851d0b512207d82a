package dev.mayfly.tables.load;

import dev.mayfly.api.plan.Expr;
import dev.mayfly.api.plan.FileIndex;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.InputFile;
import java.util.List;
import java.util.OptionalLong;

/** The files of a scan that lists nothing, and reads them by name. It equals only itself. */
final class FixedFiles implements FileIndex {
  private static final long serialVersionUID = 1;

  /** Only the first round of planning asks for them. */
  private final transient List<InputFile> files;

  FixedFiles(List<InputFile> files) {
    this.files = files;
  }

  @Override
  public List<StoredField> fields() {
    return List.of();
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
