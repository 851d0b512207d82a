package dev.mayfly.client.retry;

import dev.mayfly.api.task.InputFile;
import dev.mayfly.client.Parallel;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.client.retry.UploadStyle.Etags;
import dev.mayfly.scheduler.api.InputListing;
import dev.mayfly.storage.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells whether a plan's files have the names and bytes that an earlier plan's had. Its text is
 * {@code NAMES.ETAGS.STYLES}: two hashes, and the {@link UploadStyle} of each run of files, as in
 * {@code p12a3}. A copy of the bucket changes ETags, so the earlier ones are then worked out again.
 */
public final class Fingerprint {
  /** How the files compare with an earlier plan's. */
  public enum Likeness {
    SAME,
    CHANGED,
    /** Their names and sizes are the same, and nothing shows whether their bytes are. */
    UNKNOWN
  }

  private static final int HASH_CHARACTERS = 16;

  /** The files after so many runs have an unknown style. A listing has 200 characters at most. */
  private static final int MOST_RUNS = 9;

  /** Up to so many files whose ETags may have been of two kinds, every mixture is tried. */
  private static final int MOST_TO_MIX = 8;

  /** How much is read to recognise files that were uploaded again, though no copy is known of. */
  private static final long MOST_BYTES_WITHOUT_A_COPY = 1L << 30;

  private static final Pattern RUN = Pattern.compile("([a-z])(\\d{1,9})");

  private final List<InputFile> files;
  private final String names;

  /**
   * @param files users' files in the cluster's bucket, in key order
   * @param others what else the plan reads, as texts that no copy changes
   */
  Fingerprint(List<InputFile> files, Stream<String> others) {
    this.files = files;
    names =
        hash(Stream.concat(files.stream().map(file -> file.key() + "\0" + file.size()), others));
  }

  public String text() {
    return hashes(files.stream().map(UploadStyle::etagOf)) + styles();
  }

  private String hashes(Stream<String> etags) {
    return names + "." + hash(etags) + ".";
  }

  private static String hash(Stream<String> texts) {
    return FilesRead.hash(texts.map(text -> text + "\0")).substring(0, HASH_CHARACTERS);
  }

  private String styles() {
    StringBuilder runs = new StringBuilder();
    for (int first = 0, run = 0; first < files.size() && run < MOST_RUNS; run++) {
      List<InputFile> rest = files.subList(first, files.size());
      UploadStyle longest =
          Arrays.stream(UploadStyle.values())
              .max(Comparator.comparingInt(style -> fitting(style, rest)))
              .orElseThrow();
      int count = fitting(longest, rest);
      runs.append(longest.letter).append(count);
      first += count;
    }
    return runs.toString();
  }

  private static int fitting(UploadStyle style, List<InputFile> some) {
    return (int) some.stream().takeWhile(style::fits).count();
  }

  /**
   * Compares the files with those of an earlier text. It reads them if their ETags alone differ.
   *
   * @param copied whether the bucket has been copied since
   */
  public Likeness compare(
      String earlier, boolean copied, ObjectStore store, Consumer<String> notices)
      throws IOException {
    if (!earlier.startsWith(names + ".")) {
      return Likeness.CHANGED;
    }
    Comparison old = new Comparison(earlier, store, notices);
    List<InputFile> restyled = files.stream().filter(old::isRestyled).toList();
    if (old.matchesAfterReading(List.of())
        || ((copied || bytes(restyled) <= MOST_BYTES_WITHOUT_A_COPY)
            && old.matchesAfterReading(restyled))) {
      return Likeness.SAME;
    }
    if (!copied) {
      return Likeness.CHANGED;
    }
    // Another kind of store gives other ETags in the same style.
    if (old.matchesAfterReading(files)) {
      return Likeness.SAME;
    }
    return old.isCertain() ? Likeness.CHANGED : Likeness.UNKNOWN;
  }

  private static long bytes(List<InputFile> some) {
    return some.stream().mapToLong(InputFile::size).sum();
  }

  /** Works out the ETags that the files would have had for an earlier plan. */
  private final class Comparison {
    private final String earlier;
    private final ObjectStore store;
    private final Consumer<String> notices;
    private final Map<InputFile, UploadStyle> styles = new HashMap<>();
    private final Map<InputFile, Etags> workedOut = new HashMap<>();

    Comparison(String earlier, ObjectStore store, Consumer<String> notices) {
      this.earlier = earlier;
      this.store = store;
      this.notices = notices;
      Matcher run =
          RUN.matcher(InputListing.withoutNotes(earlier.substring(earlier.lastIndexOf('.') + 1)));
      while (run.find()) {
        UploadStyle style = UploadStyle.named(run.group(1).charAt(0));
        files.subList(styles.size(), files.size()).stream()
            .limit(Integer.parseInt(run.group(2)))
            .forEach(file -> styles.put(file, style));
      }
    }

    private UploadStyle styleOf(InputFile file) {
      return styles.getOrDefault(file, UploadStyle.UNKNOWN);
    }

    boolean isRestyled(InputFile file) {
      return styleOf(file) != UploadStyle.UNKNOWN && !styleOf(file).fits(file);
    }

    boolean matchesAfterReading(List<InputFile> some) throws IOException {
      List<InputFile> unread = new ArrayList<>(some);
      unread.removeIf(file -> workedOut.containsKey(file) || styleOf(file) == UploadStyle.UNKNOWN);
      if (bytes(unread) > MOST_BYTES_WITHOUT_A_COPY) {
        notices.accept(
            "the bucket has been copied since this key's job ran, so %s MB of its input is read to see whether it has changed; a new key runs it again at once"
                .formatted(bytes(unread) / 1_000_000));
      }
      List<Etags> found =
          Parallel.map(unread, Parallel.TRANSFERS, file -> read(file, styleOf(file)));
      IntStream.range(0, unread.size()).forEach(at -> workedOut.put(unread.get(at), found.get(at)));
      List<InputFile> either = ofEitherKind();
      if (either.size() > MOST_TO_MIX) {
        return matches(Set.of()) || matches(Set.copyOf(either));
      }
      return IntStream.range(0, 1 << either.size())
          .mapToObj(bits -> BitSet.valueOf(new long[] {bits}).stream().mapToObj(either::get))
          .anyMatch(bundled -> matches(bundled.collect(Collectors.toSet())));
    }

    /** On the bundled store, {@code put} and other tools get different ETags of one form. */
    private List<InputFile> ofEitherKind() {
      return files.stream()
          .filter(file -> workedOut.containsKey(file) && styleOf(file) == UploadStyle.PUT)
          .toList();
    }

    private boolean matches(Set<InputFile> bundled) {
      return earlier.startsWith(
          hashes(files.stream().map(file -> earlierEtag(file, bundled.contains(file)))));
    }

    private String earlierEtag(InputFile file, boolean bundled) {
      Etags etags = workedOut.getOrDefault(file, new Etags(UploadStyle.etagOf(file)));
      return bundled ? etags.bundled() : etags.elsewhere();
    }

    /** Whether other ETags prove other bytes. A store that encrypts may draw them at random. */
    boolean isCertain() throws IOException {
      if (files.isEmpty()
          || ofEitherKind().size() > MOST_TO_MIX
          || !files.stream().allMatch(f -> styleOf(f).isCertainAt(f.size()))) {
        return false;
      }
      InputFile smallest =
          files.stream().min(Comparator.comparingLong(InputFile::size)).orElseThrow();
      UploadStyle style =
          Arrays.stream(UploadStyle.values()).filter(it -> it.fits(smallest)).toList().getFirst();
      Etags now = read(smallest, style);
      return List.of(now.bundled(), now.elsewhere()).contains(UploadStyle.etagOf(smallest));
    }

    private Etags read(InputFile file, UploadStyle style) throws IOException {
      try (InputStream in = StoreCatalog.readPinned(store, file, 0, file.size())) {
        return style.etagsOf(in, file.size());
      }
    }
  }
}
