package dev.mayfly.tables.rest;

import com.fasterxml.jackson.databind.JsonNode;
import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.util.Optional;
import org.apache.iceberg.util.JsonUtil;

/** A catalog's answer. Its body may hold keys, so only a table's metadata can be taken from it. */
public final class Reply {
  private final int status;
  private final JsonNode body;
  private final String summary;

  Reply(int status, JsonNode body, String summary) {
    this.status = status;
    this.body = body;
    this.summary = summary;
  }

  /** HTTP's. */
  public int status() {
    return status;
  }

  /** The JSON of the table's metadata, if it is a success that has any. */
  public Optional<byte[]> metadata() throws IOException {
    return status == 200 && body.path("metadata").isObject()
        ? Optional.of(JsonUtil.mapper().writeValueAsBytes(body.path("metadata")))
        : Optional.empty();
  }

  /** The body of a success. */
  JsonNode require() {
    if (status != 200 || !body.isObject()) {
      throw failure();
    }
    return body;
  }

  /** Every failure is the input's, since nothing in the cluster can mend it. */
  public BadInputException failure() {
    return new BadInputException(summary);
  }

  /** The address, the status and the catalog's own words, with no secret. */
  @Override
  public String toString() {
    return summary;
  }
}
