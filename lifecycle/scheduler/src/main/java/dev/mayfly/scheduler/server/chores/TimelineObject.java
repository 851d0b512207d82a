package dev.mayfly.scheduler.server.chores;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.mayfly.scheduler.api.Attempt;
import dev.mayfly.scheduler.api.times.Decision;
import dev.mayfly.scheduler.api.times.JobTimes;
import dev.mayfly.scheduler.core.report.JobRecord;
import dev.mayfly.scheduler.core.report.TimeReport;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** The stored form of how a job ran: JSON under gzip. */
final class TimelineObject {
  /** Below this level it is only an array of attempts, without their accounts. */
  private static final int LEVEL_OF_ACCOUNTS = 7;

  private static final JsonMapper JSON = JsonMapper.shared();

  private static final JsonMapper WITHOUT_ACCOUNTS =
      JsonMapper.builder().addMixIn(Attempt.class, WithoutAccount.class).build();

  @JsonIgnoreProperties({"origin", "stalledOn", "account"})
  private interface WithoutAccount {}

  /** The summary comes first, so that it can be read without the rest. */
  private record Stored(JobTimes times, List<Decision> decisions, List<Attempt> attempts) {}

  private TimelineObject() {}

  static byte[] of(JobRecord ended, int level) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      if (level < LEVEL_OF_ACCOUNTS) {
        WITHOUT_ACCOUNTS.writeValue(out, ended.attempts());
      } else {
        JobTimes times = TimeReport.of(ended, ended.job().endedAt());
        JSON.writeValue(out, new Stored(times, ended.decisions(), ended.attempts()));
      }
    }
    return bytes.toByteArray();
  }

  /** Reads one field of {@link Stored}, if the object has it. */
  static <T> Optional<T> read(byte[] object, String field, Class<T> type) throws IOException {
    ObjectReader reader =
        JSON.readerFor(type).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(object));
        JsonParser json = JSON.createParser(in)) {
      if (json.nextToken() == JsonToken.START_ARRAY) {
        return field.equals("attempts") ? Optional.of(reader.readValue(json)) : Optional.empty();
      }
      for (String name = json.nextName(); name != null; name = json.nextName()) {
        json.nextToken();
        if (name.equals(field)) {
          return Optional.of(reader.readValue(json));
        }
        json.skipChildren();
      }
      return Optional.empty();
    } catch (JacksonException e) {
      throw new IOException("the object is damaged: " + e.getOriginalMessage(), e);
    }
  }
}
