package dev.mayfly.client.submit;

import dev.mayfly.protocol.Limits;
import dev.mayfly.scheduler.api.JobSource;
import dev.mayfly.scheduler.api.catalog.CommitKey;
import dev.mayfly.scheduler.api.catalog.KeyTry;
import java.io.IOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a statement's {@link Recipe} in the heading of its job's source. Only a client can plan,
 * and the source is all that a job which has met a conflict keeps.
 */
public final class RecipeInSource {
  /** In an origin, which try of its statement a job is. A job without it has only one. */
  public static final String TRY = "try";

  /** In an origin, what its statement took for the present, in nanoseconds. */
  public static final String CLOCK = "clock";

  /** In an origin, the text of a statement's file. */
  public static final String SQL = "sql";

  /** How much of the end of the source is that text, which is so kept only once. */
  private static final String SQL_CHARACTERS = "sql characters";

  /** How much of a source its heading may take. */
  private static final int ROOM = Limits.JOB_SOURCE * 3 / 4;

  private RecipeInSource() {}

  /** The source of a job, before it is cut to the limit. */
  static String of(Submission submission, @Nullable CommitKey key, Optional<Recipe> recipe)
      throws IOException {
    String number = submission.resumption().origin().get(TRY);
    String text = submission.description();
    if (number == null) {
      return text;
    }
    String encoded = recipe.isEmpty() ? "" : encode(recipe.get(), text);
    int tryNumber = Integer.parseInt(number);
    if (key == null) {
      return JobSource.heading(tryNumber, encoded.length() <= ROOM ? encoded : "") + text;
    }
    long clockMs =
        TimeUnit.NANOSECONDS.toMillis(
            Long.parseLong(submission.resumption().origin().getOrDefault(CLOCK, "0")));
    String notes = KeyTry.of(key, clockMs, recipe.map(Recipe::origin).orElse(Map.of())).text(ROOM);
    boolean fits = notes.length() + encoded.length() <= ROOM;
    return JobSource.heading(tryNumber, key, notes, fits ? encoded : "") + text;
  }

  private static String encode(Recipe recipe, String text) throws IOException {
    Map<String, String> origin = new HashMap<>(recipe.origin());
    String sql = origin.get(SQL);
    if (sql != null && text.endsWith(sql)) {
      origin.remove(SQL);
      origin.put(SQL_CHARACTERS, String.valueOf(sql.length()));
    }
    return Base64.getEncoder().encodeToString(recipe.withOrigin(origin).encode());
  }

  /** Its origin lacks {@link #SQL} if the source was cut. */
  public static Optional<Recipe> read(JobSource source) throws IOException {
    Recipe recipe = Recipe.decode(Base64.getDecoder().decode(source.recipe())).orElse(null);
    if (recipe == null) {
      return Optional.empty();
    }
    Map<String, String> origin = new HashMap<>(recipe.origin());
    String characters = origin.remove(SQL_CHARACTERS);
    if (characters != null && !source.cut()) {
      origin.put(
          SQL, source.text().substring(source.text().length() - Integer.parseInt(characters)));
    }
    return Optional.of(recipe.withOrigin(origin));
  }
}
