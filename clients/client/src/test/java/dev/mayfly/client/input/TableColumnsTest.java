package dev.mayfly.client.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Row;
import dev.mayfly.api.data.Schema;
import dev.mayfly.formats.BatchWriter;
import dev.mayfly.formats.OutputFormat;
import dev.mayfly.manifest.Manifest;
import dev.mayfly.manifest.Manifests;
import dev.mayfly.storage.MemoryStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TableColumnsTest {
  private final MemoryStore store = new MemoryStore();

  private void parquet(String key, String columns, Object... values) throws IOException {
    store.put(key, parquet(columns, Row.of(values)));
  }

  /** The new footer is shorter, and a reader stops at its end. */
  private void parquetWithNoStatistics(String key, String column, @Nullable Object value)
      throws IOException {
    byte[] file = parquet(column, Row.of(value));
    int end = file.length - 8;
    int start = end - ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(end);
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(file, start, end - start));
    footer.getRow_groups().getFirst().getColumns().getFirst().getMeta_data().unsetStatistics();
    ByteArrayOutputStream shorter = new ByteArrayOutputStream();
    Util.writeFileMetaData(footer, shorter);
    store.put(key, ByteBuffer.wrap(file).put(start, shorter.toByteArray()).array());
  }

  private static byte[] parquet(String columns, Row row) throws IOException {
    Schema schema = Schema.parse(columns);
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    BatchWriter writer = OutputFormat.PARQUET.open(schema, bytes);
    Batch batch = new Batch(schema.types());
    batch.append(row);
    writer.write(batch);
    writer.finish();
    return bytes.toByteArray();
  }

  private Manifest publish(String path, int version, String columns, int rows) throws IOException {
    String job = "j" + store.list("").size();
    String key = "_mayfly/jobs/" + job + "/1-w/0.csv";
    store.put(key, new byte[1]);
    Manifest manifest =
        new Manifest(
            1,
            path,
            version,
            job,
            "ana",
            0,
            "csv",
            Schema.parse(columns).columns().stream()
                .map(each -> new Manifest.Column(each.name(), each.type().toString()))
                .toList(),
            List.of(new Manifest.DataFile(key, 1, rows, 0)));
    new Manifests(store).write(manifest);
    return manifest;
  }

  private void assertColumns(String location, String expected) throws IOException {
    assertThat(new StoreCatalog(store, 1).columns(location, Map.of()))
        .contains(Schema.parse(expected));
  }

  @Test
  void theFootersAreUnitedAndTheFoldersFollow() throws IOException {
    parquet("t/day=2027-01-04/hr=09/n=1/a.parquet", "id INTEGER, coupon DOUBLE", 1, null);
    parquet(
        "t/day=2027-01-05/hr=10/n=/a.parquet",
        "ID BIGINT, coupon VARCHAR, paid BOOLEAN",
        2L,
        "x",
        true);
    assertColumns("t", "id BIGINT, coupon VARCHAR, paid BOOLEAN, day DATE, hr VARCHAR, n BIGINT");
    assertColumns("t/day=2027-01-04/hr=*/n=1/*", "id INTEGER, coupon DOUBLE, hr VARCHAR");
  }

  @Test
  void nestedColumnsHaveTheFieldsOfAllFilesOrAreTextIfThoseDisagree() throws IOException {
    parquet(
        "t/a.parquet",
        "grown ARRAY(ROW(a INTEGER)), kind MAP(DATE, INTEGER), spelling ROW(id DATE), text VARCHAR",
        List.of(),
        Map.of(),
        null,
        "[]");
    parquet(
        "t/b.parquet",
        "grown ARRAY(ROW(b ARRAY(DATE), a BIGINT)), kind MAP(DATE, DOUBLE), spelling ROW(ID DATE),"
            + " text ARRAY(DATE)",
        List.of(),
        Map.of(),
        null,
        List.of());
    assertColumns(
        "t",
        "grown ARRAY(ROW(a BIGINT, b ARRAY(DATE))), kind VARCHAR, spelling VARCHAR, text VARCHAR");
  }

  @Test
  void aColumnOfOnlyNullsGivesNoTypeEvenWithNoStatistics() throws IOException {
    parquetWithNoStatistics("t/a.parquet", "id DOUBLE", null);
    parquetWithNoStatistics("t/b.parquet", "id BIGINT", 1L);
    parquetWithNoStatistics("t/c.parquet", "id VARCHAR", null);
    assertColumns("t", "id BIGINT");
    parquetWithNoStatistics("t/a.parquet", "id DOUBLE", 1.5);
    assertColumns("t", "id DOUBLE");
  }

  @Test
  void aColumnWithNoValueInTheSampleGetsItsTypeFromAnotherFile() throws IOException {
    for (int file = 0; file < 100; file++) {
      parquet("t/%02d.parquet".formatted(file), "pad VARCHAR, id DOUBLE", "x".repeat(900), null);
    }
    parquet("t/01.parquet", "id BIGINT, unsampled DATE", 1L, null);
    store.put("t/02.parquet", new byte[10_000]);
    assertColumns("t", "pad VARCHAR, id BIGINT");
  }

  @Test
  void filesOutsideTheSampleThatDisagreeAreLeftToTheScan() throws IOException {
    for (int file = 0; file < 100; file++) {
      parquet("t/%02d.parquet".formatted(file), "pad VARCHAR, id DOUBLE", "x", null);
    }
    parquet("t/01.parquet", "pad VARCHAR, id BIGINT", "x".repeat(50), 1L);
    parquet("t/02.parquet", "pad VARCHAR, id BOOLEAN", "x".repeat(20), true);
    assertColumns("t", "pad VARCHAR, id BIGINT");
  }

  @Test
  void theLastOfManyFilesIsAlwaysLookedAt() throws IOException {
    for (int file = 0; file < 40; file++) {
      parquet("t/%02d.parquet".formatted(file), "id INTEGER", file);
    }
    parquet("t/40.parquet", "id INTEGER, added VARCHAR", 40, "x");
    assertColumns("t", "id INTEGER, added VARCHAR");
  }

  @Test
  void filesThatAreNotOneTableAreRefusedByName() throws IOException {
    parquet("t/a.parquet", "id INTEGER", 1);
    parquet("t/b.parquet", "id VARCHAR", "x");
    assertThatThrownBy(() -> assertColumns("t", "id INTEGER"))
        .hasMessageContainingAll("INTEGER in t/a.parquet", "VARCHAR in t/b.parquet");
    parquet("t/b.parquet", "other INTEGER", 1);
    assertThatThrownBy(() -> assertColumns("t", "id INTEGER"))
        .hasMessageContaining("no column in common");
    store.put("t/c.csv", new byte[1]);
    assertThat(new StoreCatalog(store, 1).columns("t", Map.of())).isEmpty();
  }

  @Test
  void outputsHaveTheirManifestsColumns() throws IOException {
    Manifest old = publish("bill/day=1", 1, "old DATE", 1);
    publish("bill/day=1", 2, "cents INTEGER", 1);
    publish("bill/day=2", 1, "cents DECIMAL(9,2), plan VARCHAR", 1);
    publish("none", 1, "n INTEGER", 0);
    assertColumns("bill", "cents DECIMAL(12,2), plan VARCHAR, day BIGINT");
    assertColumns("bill/day=1", "cents INTEGER");
    assertColumns(old.key().toString(), "old DATE");
    assertColumns("none", "n INTEGER");
  }

  @Test
  void anOldVersionHasItsOwnColumnsHoweverItIsNamed() throws IOException {
    String old = publish("total", 1, "id VARCHAR, extra INTEGER", 1).key().toString();
    publish("total", 2, "id BIGINT", 1);
    assertColumns("{" + old + "}", "id VARCHAR, extra INTEGER");
    assertColumns("total/manifest-0000000001-*", "id VARCHAR, extra INTEGER");
  }

  @Test
  void anOutputWithNoRowsAddsItsColumnsButNoType() throws IOException {
    publish("t/a", 1, "id VARCHAR, extra DATE", 0);
    publish("t/b", 1, "id BIGINT", 1);
    assertColumns("t", "id BIGINT, extra DATE");
    assertColumns("{t/a}", "id VARCHAR, extra DATE");
  }

  @Test
  void aFolderInBracesGivesAColumnWithAllItsValues() throws IOException {
    parquet("z/zip=01234/n=1/a.parquet", "id INTEGER", 1);
    parquet("z/zip=98765/n=1/a.parquet", "id INTEGER", 2);
    for (String location :
        List.of(
            "{z/zip=01234/,z/zip=98765/}",
            "{z/zip=01234/,z/zip=98765}",
            "{z/zip=01234/n={1,2}*/,z/zip=98765/}")) {
      assertColumns(location, "id INTEGER, zip VARCHAR, n BIGINT");
    }
    assertColumns("z/{zip=01234,zip=98765}/n=1/{a,b}*", "id INTEGER, zip VARCHAR");
  }

  @Test
  void aFolderHasOneTypeInAnyLetterCase() throws IOException {
    parquet("z/ZIP=98765/a.parquet", "id INTEGER", 1);
    parquet("z/zip=01234/a.parquet", "id INTEGER", 2);
    assertColumns("z", "id INTEGER, ZIP VARCHAR");
  }
}
