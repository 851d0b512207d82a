package dev.mayfly.benchmarks.pool;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjLongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * {@link WideRows} in compressed files of equally many rows. Each file is one of a few forms,
 * filled in with its own {@link Tag}. So no user is in two files, and a file's quiet accounts are a
 * hundredth of all, which is drawn anew for each file.
 */
public record WideFiles(Format format, int blocksPerFile, int files) implements ClickTable {
  // About what a block takes.
  private static final double GZIP_BLOCK_BYTES = 656_000;
  private static final double PARQUET_BLOCK_BYTES = 473_000;

  private static final Pattern FOLDER =
      Pattern.compile(PREFIX + "wide-(parquet|jsonl\\.gz)-([1-9][0-9]{0,2})-([1-9][0-9]{0,8})/");

  private record Piece(Format format, int firstBlock, int blocks) {}

  private static final Map<Piece, Stencil> PIECES = new ConcurrentHashMap<>();
  private static final Map<WideFiles, List<List<Stencil>>> FORMS = new ConcurrentHashMap<>();

  public WideFiles {
    if (format != Format.PARQUET && format != Format.JSONL_GZ) {
      throw new IllegalArgumentException("wide clicks are jsonl.gz or parquet, not " + format);
    }
  }

  /** About as many rows as make these sizes, as they are stored. */
  public static WideFiles sized(Format format, long bytes, long bytesPerFile) {
    double blockBytes = format == Format.PARQUET ? PARQUET_BLOCK_BYTES : GZIP_BLOCK_BYTES;
    int blocks = Math.clamp(Math.round((double) bytesPerFile / blockBytes), 1, Integer.MAX_VALUE);
    if (blocks > WideRows.BLOCKS) {
      throw new IllegalArgumentException("a file of wide clicks can hold at most 128MB");
    }
    int files = Math.clamp(Math.round((double) bytes / blockBytes / blocks), 1, 999_999_999);
    return new WideFiles(format, blocks, files);
  }

  static Optional<Table> at(String folder) {
    Matcher name = FOLDER.matcher(folder);
    if (!name.matches() || Integer.parseInt(name.group(2)) > WideRows.BLOCKS) {
      return Optional.empty();
    }
    Format format = name.group(1).equals("parquet") ? Format.PARQUET : Format.JSONL_GZ;
    return Optional.of(
        new WideFiles(format, Integer.parseInt(name.group(2)), Integer.parseInt(name.group(3))));
  }

  @Override
  public String folder() {
    return PREFIX + "wide-" + format + "-" + blocksPerFile + "-" + files + "/";
  }

  @Override
  public Dimension billing() {
    return Dimension.TEXT_BILLING;
  }

  @Override
  public String columns() {
    return WideRows.DECLARED;
  }

  @Override
  public long rows() {
    return (long) files * blocksPerFile * Clicks.BLOCK_ROWS;
  }

  @Override
  public long size(int file) {
    return form(file).stream().mapToLong(piece -> piece.bytes.length).sum();
  }

  @Override
  public void send(int file, long from, long to, ByteBuffer scratch, WritableByteChannel out)
      throws IOException {
    byte[] tag = new Tag(file).text();
    long start = 0;
    for (Stencil piece : form(file)) {
      int length = piece.bytes.length;
      piece.send(
          tag,
          Math.clamp(from - start, 0, length),
          Math.clamp(to - start, 0, length),
          scratch,
          out);
      start += length;
    }
  }

  @Override
  public long bytesOf(Set<String> columns) {
    return format == Format.PARQUET
        ? PackedPool.columnBytes(files, forms(), form -> form(form).getFirst().bytes, columns)
        : bytes();
  }

  /** DuckDB 2.0 took the sums of two numbers and of a key's lengths. */
  @Override
  public double referenceRowsPerSecond() {
    return format == Format.PARQUET ? 25e6 : 160e3;
  }

  @Override
  public void forEach(boolean withUsers, ObjLongConsumer<Click> rows) {
    int[][] uses = new int[forms()][Tag.SHIFTS];
    for (int file = 0; file < files; file++) {
      uses[file % forms()][new Tag(file).shift()]++;
    }
    for (int block = 0; block < forms() * blocksPerFile; block++) {
      int[] times = uses[block / blocksPerFile];
      int[] shifts = IntStream.range(0, Tag.SHIFTS).filter(shift -> times[shift] > 0).toArray();
      for (Click row : WideRows.clicks(block)) {
        for (int shift : shifts) {
          int account = row.account();
          rows.accept(
              row.by(
                  row.shiftsAccount() ? account - account % Tag.SHIFTS + shift : account,
                  row.user() * Tag.SHIFTS + shift),
              times[shift]);
        }
      }
    }
  }

  @Override
  public boolean usersRepeat() {
    return false;
  }

  @Override
  public String origin() {
    return "of 100 columns, from a pool of %d rows with the keys varied for each file"
        .formatted(forms() * blocksPerFile * Clicks.BLOCK_ROWS);
  }

  private int forms() {
    return Math.min(files, WideRows.BLOCKS / blocksPerFile);
  }

  private List<Stencil> form(int file) {
    return FORMS
        .computeIfAbsent(
            this, _ -> IntStream.range(0, forms()).parallel().mapToObj(this::make).toList())
        .get(file % forms());
  }

  /** A gzip file has one member for each block. */
  private List<Stencil> make(int form) {
    int blocks = format == Format.PARQUET ? blocksPerFile : 1;
    return IntStream.range(0, blocksPerFile / blocks)
        .parallel()
        .mapToObj(index -> piece(new Piece(format, form * blocksPerFile + index, blocks)))
        .toList();
  }

  /** Two tables that ask at once may both make it, which is cheaper than a lock for seconds. */
  private static Stencil piece(Piece piece) {
    Stencil made = PIECES.get(piece);
    try {
      if (made == null) {
        made =
            piece.format() == Format.PARQUET
                ? WideParquet.file(piece.firstBlock(), piece.blocks())
                : WideGzip.member(piece.firstBlock());
        PIECES.put(piece, made);
      }
      return made;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
