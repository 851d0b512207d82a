package dev.mayfly.client.submit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.client.RefusedException;
import dev.mayfly.client.http.SchedulerApi;
import dev.mayfly.client.input.StoreCatalog;
import dev.mayfly.protocol.Layout;
import dev.mayfly.scheduler.api.JobSource;
import dev.mayfly.scheduler.api.OnChange;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.StatementStatus;
import dev.mayfly.scheduler.api.StatementTry;
import dev.mayfly.scheduler.api.SubmitRequest;
import dev.mayfly.storage.NoSuchObjectException;
import dev.mayfly.storage.ObjectChangedException;
import dev.mayfly.storage.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * What a job leaves with the scheduler, so that any client of its user can plan it again.
 *
 * @param slots those of the cluster when it was first planned
 * @param share its share of them then. A plan for another load would have other tasks
 * @param key its submit key, or nothing if that served only to repeat one submit
 * @param origin as in {@link Resumption}
 */
public record Recipe(
    int slots,
    double share,
    String output,
    String key,
    boolean replace,
    OnChange onChange,
    boolean allowLoop,
    boolean repeatable,
    Map<String, String> origin) {
  /** In an origin, which try of its statement a job is. A job without it has only one. */
  public static final String TRY = "try";

  /** In an origin, what its statement took for the present, in nanoseconds. */
  public static final String CLOCK = "clock";

  /** In an origin, the text of a statement's file. */
  public static final String SQL = "sql";

  /** Below level 7, how much of the end of its job's source is that text. */
  private static final String SQL_CHARACTERS = "sql characters";

  private static final int FORMAT = 1;
  private static final int DEFLATED = 2;
  private static final int MOST_INFLATED_BYTES = 64 << 20;
  private static final String LOOKUP = "lookup ";

  /** Empty for a result that is only printed, which nobody could fetch after a resume. */
  static Optional<Recipe> of(
      Submission submission, PlannedTransaction planned, StoreCatalog catalog, byte[] jar) {
    if (submission.output().startsWith(Layout.PRINTED)) {
      return Optional.empty();
    }
    Map<String, String> origin = new HashMap<>(submission.resumption().origin());
    origin.putAll(planned.notes());
    if (jar.length > 0) {
      origin.put(ClassOrigin.JAR_HASH, Parts.sha256(jar));
    }
    String key = Objects.requireNonNullElse(submission.key(), "");
    boolean isUsers =
        !submission.output().equals(Submission.NO_OUTPUT)
            && !key.startsWith(StatementStatus.NextTry.AFTER);
    return Optional.of(
        new Recipe(
            catalog.slots(),
            catalog.speeds().share(),
            submission.output(),
            isUsers ? key : "",
            submission.replace(),
            submission.onChange(),
            submission.allowLoop(),
            submission.resumption().repeatable(),
            origin));
  }

  static Map<String, String> originOfLookups(List<String> paths) {
    return paths.stream().distinct().collect(Collectors.toMap(path -> LOOKUP + path, _ -> ""));
  }

  /** The paths that were given to {@link Submission#withLookups}. */
  public static List<String> lookupsIn(Map<String, String> origin) {
    return origin.keySet().stream()
        .filter(name -> name.startsWith(LOOKUP))
        .map(name -> name.substring(LOOKUP.length()))
        .sorted()
        .toList();
  }

  public Recipe withOrigin(Map<String, String> other) {
    return new Recipe(slots, share, output, key, replace, onChange, allowLoop, repeatable, other);
  }

  /** That of one of this user's jobs, if it can still be resumed. */
  public static Optional<Recipe> read(SchedulerApi api, ObjectStore store, String job)
      throws IOException {
    try {
      SubmitRequest.Part part = api.recipe(job);
      SubmitRequest.Stored stored = part.stored();
      if (stored == null) {
        return decode(Objects.requireNonNull(part.inline()));
      }
      try (InputStream in =
          store.read(
              Layout.jobFolder(job) + stored.name(), stored.offset(), stored.length(), null)) {
        byte[] bytes = in.readAllBytes();
        return Parts.sha256(bytes).equals(stored.sha256()) ? decode(bytes) : Optional.empty();
      }
    } catch (NoSuchObjectException | ObjectChangedException lost) {
      return Optional.empty();
    } catch (RefusedException e) {
      if (e.refusal().reason() == Refusal.Reason.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /**
   * That of a job which is a try of a statement. Its origin lacks {@link #SQL} if that was too
   * long.
   */
  public static Optional<Recipe> of(JobSource source) throws IOException {
    return decode(Base64.getDecoder().decode(source.recipe()))
        .map(
            recipe -> {
              Map<String, String> origin = new HashMap<>(recipe.origin);
              String characters = origin.remove(SQL_CHARACTERS);
              if (characters != null && !source.cut()) {
                origin.put(
                    SQL,
                    source.text().substring(source.text().length() - Integer.parseInt(characters)));
              }
              return recipe.withOrigin(origin);
            });
  }

  /** As the log takes it. Without its text it still tells a retry the clock. */
  byte[] forStatement() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(DEFLATED);
    try (OutputStream out = new DeflaterOutputStream(bytes)) {
      out.write(encode());
    }
    if (bytes.size() <= StatementTry.MOST_RECIPE_BYTES) {
      return bytes.toByteArray();
    }
    Map<String, String> shorter = new HashMap<>(origin);
    return shorter.remove(SQL) == null ? new byte[0] : withOrigin(shorter).forStatement();
  }

  /** As a {@link TryHeading} takes it, above this text. */
  byte[] forHeading(String text) throws IOException {
    Map<String, String> shorter = new HashMap<>(origin);
    String sql = shorter.get(SQL);
    if (sql != null && text.endsWith(sql)) {
      shorter.remove(SQL);
      shorter.put(SQL_CHARACTERS, String.valueOf(sql.length()));
    }
    return withOrigin(shorter).encode();
  }

  /** Not as JSON, whose first use of a type would hold up each command's submit. */
  public byte[] encode() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(bytes);
    out.writeByte(FORMAT);
    out.writeInt(slots);
    out.writeDouble(share);
    write(output, out);
    write(key, out);
    out.writeBoolean(replace);
    write(onChange.name(), out);
    out.writeBoolean(allowLoop);
    out.writeBoolean(repeatable);
    for (Map.Entry<String, String> entry : origin.entrySet()) {
      write(entry.getKey(), out);
      write(entry.getValue(), out);
    }
    return bytes.toByteArray();
  }

  public static Optional<Recipe> decode(byte[] bytes) throws IOException {
    DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes));
    int format = in.read();
    if (format == DEFLATED) {
      try (InputStream plain = new InflaterInputStream(in)) {
        return decode(plain.readNBytes(MOST_INFLATED_BYTES));
      }
    } else if (format != FORMAT) {
      return Optional.empty();
    }
    return Optional.of(
        new Recipe(
            in.readInt(),
            in.readDouble(),
            text(in),
            text(in),
            in.readBoolean(),
            OnChange.valueOf(text(in)),
            in.readBoolean(),
            in.readBoolean(),
            pairs(in)));
  }

  private static Map<String, String> pairs(DataInputStream in) throws IOException {
    Map<String, String> pairs = new HashMap<>();
    while (in.available() > 0) {
      pairs.put(text(in), text(in));
    }
    return pairs;
  }

  private static void write(String text, DataOutputStream out) throws IOException {
    byte[] bytes = text.getBytes(UTF_8);
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  private static String text(DataInputStream in) throws IOException {
    return new String(in.readNBytes(in.readInt()), UTF_8);
  }
}
