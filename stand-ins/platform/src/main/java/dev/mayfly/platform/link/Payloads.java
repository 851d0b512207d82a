package dev.mayfly.platform.link;

import dev.mayfly.platform.profile.PlatformJson;
import java.util.Map;

/** Lambda's payload limits, and the body with which it reports that a function failed. */
public final class Payloads {
  public static final int MAX_BYTES = 6 << 20;
  public static final int MAX_EVENT_BYTES = 1 << 20;

  private Payloads() {}

  public static byte[] error(String type, String message) {
    return PlatformJson.MAPPER.writeValueAsBytes(
        Map.of("errorType", type, "errorMessage", message));
  }

  public static byte[] error(String type, String requestId, String cause) {
    return error(type, "RequestId: " + requestId + " Error: " + cause);
  }
}
