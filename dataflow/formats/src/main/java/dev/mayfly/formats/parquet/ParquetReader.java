package dev.mayfly.formats.parquet;

import dev.mayfly.api.data.Batch;
import dev.mayfly.api.data.Schema.Column;
import dev.mayfly.api.data.Type;
import dev.mayfly.api.data.Vector;
import dev.mayfly.api.plan.StoredField;
import dev.mayfly.api.task.BadInputException;
import dev.mayfly.formats.RowFilter;
import dev.mayfly.formats.RowFilter.Bounds;
import dev.mayfly.formats.TableFormat;
import dev.mayfly.formats.TextUse;
import dev.mayfly.formats.ahead.ReadAhead;
import dev.mayfly.formats.compressed.Mark;
import dev.mayfly.formats.file.Bookmark;
import dev.mayfly.formats.file.Chosen;
import dev.mayfly.formats.file.ColumnNames;
import dev.mayfly.formats.file.FileRange;
import dev.mayfly.formats.file.Findings;
import dev.mayfly.formats.file.RowReader;
import dev.mayfly.formats.file.Sieve;
import dev.mayfly.formats.json.JsonPath;
import dev.mayfly.formats.parquet.Footer.Field;
import dev.mayfly.formats.value.BadValueException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows that a range {@link RowPositions stands for}, less the row groups whose statistics
 * show that the job keeps none of their rows. The cursor is the number of the next row in the file.
 */
public final class ParquetReader implements RowReader {
  /** A row group, whose rows before {@code endRow} are wanted. */
  private record Group(RowGroup stored, long firstRow, long endRow, List<Pages> pages) {}

  private interface Work {
    void doIn(Group group) throws IOException;
  }

  private final FileRange range;
  private final TableFormat format;
  private final Findings findings;
  private final List<Group> groups = new ArrayList<>();

  /** Null for a column that the file lacks. */
  private final List<@Nullable FieldReader> columns = new ArrayList<>();

  /** The stored columns that those read. */
  private final List<ColumnReader> leaves = new ArrayList<>();

  /** The columns that are fetched only for the groups that need them. */
  private final BitSet late = new BitSet();

  /** Those of them that no row of this group has needed yet. */
  private final BitSet asleep = new BitSet();

  private final Sieve sieve;
  private final Chunks chunks;
  private final PageBuffers buffers;

  /** For each group, the bytes of the columns that the file has. */
  private List<List<InputStream>> streams = List.of();

  private @Nullable Exception failure;
  private @Nullable RowPositions positions;
  private @Nullable Survivors survivors;
  private long startRow;
  private int nextGroup;
  private @Nullable Group group;
  private long cursor;
  private long batchStart;
  private Chosen chosen = Chosen.all(0);

  /** Queues the file's tail. */
  public ParquetReader(
      FileRange range,
      TableFormat format,
      Findings findings,
      ReadAhead queue,
      PageBuffers buffers,
      Tails tails,
      Sieve sieve) {
    this.sieve = sieve;
    this.findings = findings;
    this.buffers = buffers;
    this.range = range;
    this.format = format;
    this.cursor = range.cursor();
    this.chunks = new Chunks(range, queue, tails);
  }

  /**
   * Waits for the footer and queues the columns, unless the whole file is already queued. Returns
   * whether it did. A failure is kept for the first read, so that errors come in the files' order.
   */
  public boolean queueColumns() {
    if (!chunks.isSmall()) {
      try {
        plan();
      } catch (IOException | RuntimeException e) {
        failure = e;
      }
    }
    return !chunks.isSmall();
  }

  @Override
  public boolean read(Batch batch, int maxRows) {
    chosen = Chosen.all(0);
    return inGroup(current -> readRows(current, batch, maxRows));
  }

  /** Loads each column's dictionary and first page, which no bookmark can spare a successor. */
  @Override
  public void catchUp() {
    inGroup(
        _ -> {
          for (ColumnReader leaf : leaves) {
            if (leaf.hasEntries()) {
              leaf.load();
            }
          }
        });
  }

  /** Does some work in the cursor's row group. Returns false if no group is left. */
  private boolean inGroup(Work work) {
    try {
      if (failure instanceof IOException checked) {
        throw checked;
      } else if (failure instanceof RuntimeException unchecked) {
        throw unchecked;
      } else if (positions == null) {
        plan();
      }
      if (group == null || cursor == group.endRow()) {
        if (nextGroup == groups.size()) {
          return false;
        }
        group = start(nextGroup++);
      }
      work.doIn(group);
      return true;
    } catch (OutOfMemoryError e) {
      refuseIfTooWide();
      throw e;
    } catch (BadValueException e) {
      // It came from a nested column, whose leaves decode a block at a time.
      throw error("in the row group of row " + (cursor + 1) + ", " + e.getMessage());
    } catch (IOException
        | IndexOutOfBoundsException
        | BufferUnderflowException
        | IllegalArgumentException
        | ArithmeticException
        | DateTimeException
        | UnsupportedOperationException
        | NegativeArraySizeException
        | NoSuchElementException e) {
      // Storage faults are unchecked here, so all of these come from decoding.
      String cause = e.getMessage() == null ? e.toString() : e.getMessage();
      throw new BadInputException(
          range.file().name() + ": is damaged, or is Parquet that can't be read: " + cause + ".",
          e);
    }
  }

  private void refuseIfTooWide() {
    long held = 0;
    for (int leaf = 0; leaf < leaves.size(); leaf++) {
      held += leaves.get(leaf).retainedBytes();
    }
    if (held > Runtime.getRuntime().maxMemory() / 2) {
      // The message needs memory too.
      int all = leaves.size();
      leaves.clear();
      columns.clear();
      // A larger worker may hold it, so it is no fault of the input.
      throw new OutOfMemoryError(
          "the file is too wide for a worker's memory. A page and a dictionary of each column are held at once, and the %d that the job reads take over %d MB. Read fewer columns, write the file with smaller row groups, or add a larger size of worker"
              .formatted(all, held >> 20));
    }
  }

  private void plan() throws IOException {
    Footer footer = chunks.footer();
    NameMapping.apply(range.file().amendments(), footer);
    List<String> names = footer.fields().stream().map(field -> field.element().getName()).toList();
    List<StoredField> ids = format.fieldIds();
    int[] fields =
        ids == null
            ? ColumnNames.match(names, format, "", this::error)
            : Footer.withIds(footer.fields(), ids);
    int[] found = Arrays.stream(format.needed()).map(column -> fields[column]).toArray();
    for (int index = 0; index < found.length; index++) {
      Column column = format.declared().columns().get(format.needed()[index]);
      StoredField known = ids == null ? null : ids.get(format.needed()[index]);
      if (known != null && RowIdReader.reads(known.id())) {
        columns.add(new RowIdReader(known.id(), range.file().key(), this::cursor));
        continue;
      }
      // A file with no rows has whatever types its writer fell back on.
      boolean missing = found[index] == ColumnNames.MISSING || !footer.hasRows();
      FieldReader reader =
          missing
              ? ConstantReader.of(range.file().amendments(), known, column.type())
              : reader(footer.fields().get(found[index]), column, known, footer);
      columns.add(reader);
      leaves.addAll(reader == null ? List.of() : reader.leaves());
    }
    RowPositions rows = new RowPositions(footer.rowGroups(), range.file().size(), range.share());
    startRow = cursor == FileRange.UNKNOWN ? rows.rowAt(range.from()) : cursor;
    chooseGroups(footer, rows.rowAt(range.to()));
    reportUnits(footer);
    streams = open(groups.stream().map(Group::pages).toList());
    positions = rows;
  }

  private List<List<InputStream>> open(List<List<Pages>> pages) throws IOException {
    if (!chunks.isSmall() && !sieve.hits().areFrequent()) {
      late.or(LateColumns.choose(columns, format, pages));
    }
    return late.isEmpty()
        ? chunks.open(pages)
        : new LateColumns(chunks, sieve.hits(), LateColumns.leavesOf(late, columns), pages).open();
  }

  private void chooseGroups(Footer footer, long endRow) throws IOException {
    long row = 0;
    for (RowGroup stored : footer.rowGroups()) {
      long next = row + Math.max(0, stored.getNum_rows());
      long from = Math.max(row, startRow) - row;
      long to = Math.min(next, endRow) - row;
      if (from < to && mayKeep(stored, footer)) {
        List<Pages> pages = resumed(row, PageIndexes.locate(stored, from, to, leaves, chunks));
        groups.add(new Group(stored, row, row + to, pages));
      }
      row = next;
    }
  }

  private boolean mayKeep(RowGroup stored, Footer footer) {
    for (Sieve.Entry entry : sieve.entries()) {
      if (entry.columns().size() == 1) {
        Vector bounds = bounds(entry.columns().getFirst(), stored, footer).range();
        if (bounds != null && !entry.test().mayKeep(bounds)) {
          return false;
        }
      }
    }
    boolean isIndexed =
        stored.getColumns().stream().anyMatch(ColumnChunk::isSetOffset_index_offset);
    var whole = new RowFilter.Group(stored.getNum_rows(), RowPositions.size(stored), isIndexed);
    return format.filter().mayKeep(whole, name -> bounds(name, stored, footer));
  }

  /** Leaves out the pages of a group that an earlier attempt had passed. */
  private List<Pages> resumed(long firstRow, List<Pages> located) {
    ByteBuffer state = ByteBuffer.wrap(range.bookmark().mark().state());
    return state.hasRemaining() && state.getLong() == firstRow
        ? located.stream().map(pages -> pages.resumed(state)).toList()
        : located;
  }

  @Override
  public Bookmark bookmark() {
    if (group == null) {
      return range.bookmark();
    }
    ByteBuffer state = ByteBuffer.allocate(Long.BYTES + leaves.size() * Pages.SAVED_BYTES);
    state.putLong(group.firstRow());
    leaves.forEach(leaf -> leaf.left().save(state));
    boolean spares = leaves.stream().anyMatch(leaf -> leaf.left().first() > 0);
    return spares ? new Bookmark(0, new Mark(0, 0, state.array())) : Bookmark.NONE;
  }

  private Bounds bounds(String name, RowGroup stored, Footer footer) {
    for (int index = 0; index < columns.size(); index++) {
      if (format.declared().name(format.needed()[index]).equals(name)) {
        FieldReader column = columns.get(index);
        return column == null ? Bounds.ONLY_NULLS : column.bounds(stored, footer);
      }
    }
    return Bounds.UNKNOWN;
  }

  private FieldReader reader(Field field, Column column, @Nullable StoredField ids, Footer footer) {
    if (!field.isNested()) {
      return leafReader(field, StoredType.of(field.element()), column, footer);
    }
    List<JsonPath> paths = format.jsonPaths().getOrDefault(column.name(), List.of());
    AssemblingReader.Leaves leafReaders =
        (leaf, stored, type) ->
            leafReader(leaf, stored, new Column(column.name() + "." + leaf.name(), type), footer);
    if (column.type().isNested()) {
      return TypedReader.open(
          field,
          new TypedReader.Wanted(
              column,
              paths.isEmpty() ? NestedReader.EVERYTHING : paths,
              ids,
              range.file().amendments()),
          format.options(),
          leafReaders,
          this::error);
    } else if (!column.type().equals(Type.VARCHAR)) {
      throw error(
          "column %s is nested. Declare it VARCHAR, to read it as JSON, or as an ARRAY, a MAP or a ROW."
              .formatted(column.name()));
    }
    List<JsonPath> parts = paths.stream().filter(path -> !path.steps().isEmpty()).toList();
    NestedShape shape = format.shapes().getOrDefault(column.name(), new NestedShape());
    Optional<String> missed = shape.missedBy(NestedShape.lookedAt(paths), field);
    if (missed.isPresent()) {
      throw error("column " + column.name() + " " + missed.get());
    }
    String problem =
        TextUse.problem(column, field.isList() || field.isRepeated(), format.options());
    if (problem != null) {
      throw error(problem);
    }
    boolean whole = paths.isEmpty() || parts.size() < paths.size();
    NestedReader reader = new NestedReader(field, whole ? List.of() : parts, shape, leafReaders);
    return whole ? reader : StructReader.replacing(reader, field);
  }

  private ColumnReader leafReader(Field field, StoredType stored, Column column, Footer footer) {
    if (!field.element().isSetType()) {
      throw error(
          "column %s is a struct with no fields. Leave it out of the query."
              .formatted(column.name()));
    }
    Conversion conversion =
        new Conversion(field.element(), stored, column, format.options(), footer.keys());
    return new ColumnReader(field, column, conversion, buffers);
  }

  /** Row groups that are skipped count too, since their statistics may be in the wrong unit. */
  private void reportUnits(Footer footer) {
    if (footer.rowGroups().isEmpty()) {
      return;
    }
    List<ColumnChunk> first = footer.rowGroups().getFirst().getColumns();
    List<String> units = DurationUnits.of(footer, first.size());
    for (ColumnReader leaf : leaves) {
      int at = leaf.field().chunk();
      if (at < units.size()
          && !units.get(at).isEmpty()
          && StoredValues.exist(leaf.field(), footer, range.file(), range.source())) {
        String column = String.join(".", first.get(at).getMeta_data().getPath_in_schema());
        // Writers name a list's element differently.
        findings.unit(
            column.replaceAll("\\.list\\.(item|element)\\b", ""), units.get(at), range.file());
      }
    }
  }

  private Group start(int index) throws IOException {
    Group next = groups.get(index);
    cursor = Math.max(startRow, next.firstRow());
    for (int leaf = 0; leaf < leaves.size(); leaf++) {
      leaves.get(leaf).start(next.stored(), next.pages().get(leaf), streams.get(index).get(leaf));
    }
    for (FieldReader column : columns) {
      if (column != null) {
        column.startGroup();
      }
    }
    asleep.or(late);
    return next;
  }

  private void readRows(Group current, Batch batch, int maxRows) throws IOException {
    if (survivors == null) {
      survivors = new Survivors(columns, format.neededNames(), sieve, asleep, this::placeAmongAll);
    }
    batchStart = cursor;
    long first = current.firstRow();
    cursor += survivors.read(cursor - first, current.endRow() - first, maxRows, batch);
    chosen = survivors.chosen();
  }

  @Override
  public Chosen chosen(Batch last) {
    return chosen;
  }

  private BadInputException error(String problem) {
    return new BadInputException(range.file().name() + ": " + problem);
  }

  @Override
  public long cursor() {
    return cursor;
  }

  @Override
  public long progress() {
    return positions == null ? 0 : positions.positionOf(cursor);
  }

  @Override
  public String place(int row) {
    return placeAmongAll(chosen.place(row));
  }

  private String placeAmongAll(int row) {
    return range.file().name() + " row " + (batchStart + row + 1);
  }

  @Override
  public void close() throws IOException {
    for (ColumnReader leaf : leaves) {
      leaf.close();
    }
  }
}
