package dev.mayfly.statements;

import dev.mayfly.api.task.BadInputException;
import dev.mayfly.client.MayflyClient;
import dev.mayfly.client.submit.Recipe;
import java.io.IOException;
import java.util.Optional;

/** Reads the {@link Recipe} that the log keeps of a try, which outlasts its job's work. */
final class Recipes {
  private Recipes() {}

  static Optional<Recipe> of(MayflyClient client, String job) throws IOException {
    return Recipe.of(client.api().source(job));
  }

  static EarlierTry earlierTry(MayflyClient client, String job) throws IOException {
    return of(client, job).map(kept -> new EarlierTry(kept.origin())).orElse(EarlierTry.NONE);
  }

  static BadInputException tooLong() {
    return new BadInputException(
        "its text is too long for its job to keep, so only its sender can plan it again");
  }
}
