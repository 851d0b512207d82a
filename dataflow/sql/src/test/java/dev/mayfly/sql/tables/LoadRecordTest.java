package dev.mayfly.sql.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.data.Schema;
import dev.mayfly.api.plan.Plan;
import dev.mayfly.api.task.Catalog;
import dev.mayfly.api.task.InputFile;
import dev.mayfly.api.task.TableCommit;
import dev.mayfly.api.task.TaskGraph;
import dev.mayfly.formats.FileColumns;
import dev.mayfly.formats.listing.KeyRange;
import dev.mayfly.formats.listing.Likeness;
import dev.mayfly.formats.listing.Survey;
import dev.mayfly.storage.ForwardingStore;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.RangeLister;
import dev.mayfly.tables.Table;
import dev.mayfly.tables.TableWrite;
import dev.mayfly.tables.load.LoadChoice;
import dev.mayfly.testkit.JobTester;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads from listings that have runs in place of names, against a map of what was loaded. */
class LoadRecordTest {
  private static final Schema COLUMNS = Schema.parse("n BIGINT");
  private static final Likeness ALIKE = new Likeness(List.of(), Pattern.compile("_"), List.of());

  private final Lake lake = new Lake();
  private final NavigableMap<String, ObjectInfo> files = new ConcurrentSkipListMap<>();
  private final AtomicLong listed = new AtomicLong();

  @BeforeEach
  void create() throws IOException {
    lake.tester = new JobTester(new Paged());
    lake.create("t", "n BIGINT");
  }

  /** Lists only the source's files, a page at a time. */
  private final class Paged extends ForwardingStore implements RangeLister {
    Paged() {
      super(lake.store);
    }

    @Override
    public Optional<RangeLister> ranges() {
      return Optional.of(this);
    }

    @Override
    public Page page(String prefix, String after, int wanted) {
      List<ObjectInfo> page =
          (after.compareTo(prefix) < 0 ? files.tailMap(prefix, true) : files.tailMap(after, false))
              .values().stream()
                  .takeWhile(file -> file.key().startsWith(prefix))
                  .limit(wanted)
                  .toList();
      listed.addAndGet(page.size());
      return new Page(page, page.size() < wanted);
    }

    @Override
    public Optional<List<ObjectInfo>> atMost(int most, String prefix, List<Range> ranges) {
      throw new UnsupportedOperationException();
    }

    @Override
    public List<String> firstNames(String prefix) {
      throw new UnsupportedOperationException();
    }
  }

  private void put(String key, long n) throws IOException {
    byte[] text = ("n\n" + n).getBytes(UTF_8);
    files.put(
        key, new ObjectInfo(key, text.length, lake.store.put(key, text), "2027-01-01T00:00:00Z"));
  }

  private static List<InputFile> listing(String prefix, Catalog storage) throws IOException {
    return new Survey(List.of(new KeyRange(prefix, "", null)), ALIKE, storage.lister())
        .toTheEnd().found().stream().sorted(Comparator.comparing(InputFile::key)).toList();
  }

  private TaskGraph loading(String prefix, LoadChoice.Present present, boolean keeps)
      throws IOException {
    Catalog storage = lake.tester.catalog();
    List<InputFile> listing = listing(prefix, storage);
    Table table = lake.table("t");
    listed.set(0);
    LoadChoice.Chosen chosen = table.loads().choose(prefix, listing, null, present, keeps, storage);
    return lake.plan(
        TableWrite.load(table, chosen.load()),
        new Plan.Scan("in", COLUMNS, Map.of()).withIndex(chosen.files()));
  }

  private TaskGraph loading(String prefix) throws IOException {
    return loading(prefix, LoadChoice.Present.UNKNOWN, false);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void eachNameIsLoadedOnceWhileFilesComeChangeAndGo(long seed) throws IOException {
    Random random = new Random(seed);
    Map<String, Long> loaded = new HashMap<>();
    long n = 0;
    for (int round = 0; round < 24; round++) {
      String folder = "in/" + random.nextInt(4) + "/";
      List<String> there = List.copyOf(files.subMap(folder, folder + "~").keySet());
      boolean changes = !there.isEmpty() && random.nextInt(4) == 0;
      if (random.nextInt(4) == 0) {
        there.stream().filter(_ -> seed == 1 || random.nextBoolean()).forEach(files::remove);
      }
      if (changes) {
        put(there.get(random.nextInt(there.size())), --n);
      }
      String stem = folder + (random.nextBoolean() ? "" : Integer.toHexString(random.nextInt()));
      for (int left = random.nextInt(3) == 0 ? 600 : random.nextInt(5); left > 0; left--) {
        String key = stem + Long.toHexString(random.nextLong()) + ".csv";
        put(key, --n);
        loaded.put(key, n);
      }
      if (changes) {
        assertThatThrownBy(() -> loading("in/"))
            .hasMessageContaining("has changed since it was loaded");
      }
      lake.commit("t", loading("in/", LoadChoice.Present.UNKNOWN, changes));
      assertThat(lake.rows("SELECT count(*), coalesce(sum(n), 0) FROM t"))
          .containsExactly(
              loaded.size() + "," + loaded.values().stream().mapToLong(each -> each).sum());
    }
    assertThat(lake.table("t").loads().record().parts()).hasSizeLessThan(20);
  }

  @Test
  void newFilesAmongManyAreNamedWithoutListingTheirNeighbours() throws IOException {
    IntStream.range(0, 70_000)
        .mapToObj(n -> "in/" + (100_000 + n) + ".csv")
        .forEach(key -> files.put(key, new ObjectInfo(key, 1, key, "2027-01-01T00:00:00Z")));
    lake.commit("t", loading("in/", LoadChoice.Present.LOADED, false));
    assertThat(lake.table("t").loads().record().parts()).hasSize(2);
    for (int n = 0; n < 70; n++) {
      put("in/" + (100_500 + 1000 * n) + "late.csv", n);
    }

    TaskGraph load = loading("in/");
    assertThat(listed.get()).isEqualTo(70);
    assertThat(lake.commit("t", load)).isEqualTo(70);
  }

  @Test
  void loadsConflictOnlyOverTheSameFileOrARollBack() throws IOException {
    put("in/0/a.csv", 0);
    lake.commit("t", loading("in/"));
    long first = lake.lastSnapshot("t");
    put("in/1/a.csv", 1);
    put("in/3/a.csv", 3);
    TaskGraph around = loading("in/");
    put("in/2/a.csv", 2);
    TaskGraph all = loading("in/");

    lake.commit("t", loading("in/2/"));
    lake.insert("t", "SELECT BIGINT '9'");
    assertThat(lake.attempt("t", all)).isInstanceOf(TableCommit.Conflict.class);
    assertThat(lake.commit("t", around)).isEqualTo(2);

    TaskGraph nothingNew = loading("in/");
    lake.rollBack("t", first);
    assertThat(lake.attempt("t", nothingNew)).isInstanceOf(TableCommit.Conflict.class);
    assertThat(lake.commit("t", loading("in/"))).isEqualTo(3);
  }

  @Test
  void filesThatWereChosenByTheirTimesAreReadWithThoseTimes() throws IOException {
    for (int n = 100; n < 200; n++) {
      put("in/" + n + ".csv", n);
    }
    lake.create("dated", "n BIGINT, stored TIMESTAMP WITH TIME ZONE");
    Catalog storage = lake.tester.catalog();
    Table table = lake.table("dated");
    var byTime = new LoadChoice.Allowed(_ -> true, true);
    LoadChoice.Chosen chosen =
        table
            .loads()
            .choose(
                "in/", listing("in/", storage), byTime, LoadChoice.Present.UNKNOWN, false, storage);
    Plan.Scan dated =
        FileColumns.addTo(
            new Plan.Scan("in", COLUMNS, Map.of()), List.of(FileColumns.MODIFIED), "b");
    TaskGraph load =
        lake.plan(TableWrite.load(table, chosen.load()), dated.withIndex(chosen.files()));

    files.replaceAll(
        (key, file) -> new ObjectInfo(key, file.size(), file.etag(), "2028-01-01T00:00:00Z"));
    lake.commit("dated", load);

    assertThat(lake.rows("SELECT count(*) FROM dated WHERE year(stored) = 2027"))
        .containsExactly("100");
  }

  @Test
  void aDamagedRecordStopsTheLoad() throws IOException {
    put("in/a.csv", 1);
    lake.commit("t", loading("in/"));
    String index = lake.table("t").loads().record().parts().getFirst().index().key();
    byte[] bytes = lake.store.get(index);
    bytes[bytes.length - 8] ^= 1;
    lake.store.put(index, bytes);

    assertThatThrownBy(() -> loading("in/")).hasMessageContaining(index + " is missing or damaged");
  }
}
