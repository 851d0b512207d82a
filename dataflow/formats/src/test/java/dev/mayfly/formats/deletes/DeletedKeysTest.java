package dev.mayfly.formats.deletes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.api.data.Type;
import dev.mayfly.api.task.Amendments;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.formats.DuckDb;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Equality deletes remove the same rows however little memory their keys get. */
final class DeletedKeysTest {
  private static final int ROWS = 30_000;
  private static final List<Amendments.KeyField> KEY =
      List.of(new Amendments.KeyField("id", List.of(1), Type.BIGINT));

  @TempDir private Path folder;

  private final List<String> read = new CopyOnWriteArrayList<>();
  private final DeleteFiles files =
      new DeleteFiles(
          (file, offset, length) -> {
            read.add(file.key());
            byte[] bytes = Files.readAllBytes(folder.resolve(file.key()));
            return new ByteArrayInputStream(bytes, (int) offset, (int) length);
          });

  private InputFile multiplesOf(int step) throws Exception {
    String name = step + ".parquet";
    try (var duck = DuckDb.connect();
        var statement = duck.createStatement()) {
      statement.execute(
          "COPY (FROM range(0, %d, %d) t (id)) TO '%s' (FIELD_IDS {id: 1}, ROW_GROUP_SIZE 8192)"
              .formatted(ROWS, step, folder.resolve(name)));
    }
    return new InputFile(name, Files.size(folder.resolve(name)), "", List.of(), "");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 500_000, Long.MAX_VALUE})
  void eachDataFileLosesTheKeysOfItsOwnDeletes(long memory) throws Exception {
    InputFile data =
        multiplesOf(1).amendedBy(new Amendments("data", Map.of(), null, Map.of(), List.of()));
    var halves = new Amendments.Keys(multiplesOf(2), KEY, 0, 2);
    var thirds = new Amendments.Keys(multiplesOf(3), KEY, 0, 3);
    var columns = new KeyColumns(DeleteFiles.NO_COLUMNS, KEY);
    var keys = new DeletedKeys(files, memory);

    for (var deletes : List.of(List.of(thirds), List.of(halves, thirds), List.of(thirds))) {
      read.clear();
      DeletedKeys.Test test = keys.testsFor(data, deletes, columns).getFirst();
      assertThat(read.contains(data.key())).isEqualTo(memory < Long.MAX_VALUE);
      List<Long> left = new ArrayList<>();
      files.read(
          List.of(data),
          columns.format(),
          (_, batch) -> {
            for (int row = 0; row < batch.size(); row++) {
              long id = batch.column(0).getLong(row);
              if (!test.isDeleted(batch, row, id)) {
                left.add(id);
              }
            }
          });
      assertThat(left)
          .isEqualTo(
              LongStream.range(0, ROWS)
                  .filter(id -> deletes.stream().allMatch(each -> id % each.sequence() != 0))
                  .boxed()
                  .toList());
    }
  }
}
