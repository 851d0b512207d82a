package dev.mayfly.storage.signing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Percent-encoding as AWS signatures define it: every byte but letters, digits and {@code -._~}.
 */
public final class UrlText {
  private static final String HEX = "0123456789ABCDEF";

  private UrlText() {}

  public static String encode(String text) {
    return encode(text, false);
  }

  /** Encodes all but the slashes. */
  public static String encodePath(String path) {
    return encode(path, true);
  }

  /**
   * Decodes a path, in which a plus sign stands for itself.
   *
   * @throws IllegalArgumentException on a broken escape
   */
  public static String decodePath(String rawPath) {
    return decode(rawPath.replace("+", "%2B"));
  }

  /** Decodes a query value or a key in a listing, in which a plus sign stands for a space. */
  public static String decode(String raw) {
    return URLDecoder.decode(raw, UTF_8);
  }

  /** The decoded parameters of a query, in order. A name with no value has an empty one. */
  public static List<Map.Entry<String, String>> parseQuery(String rawQuery) {
    List<Map.Entry<String, String>> parameters = new ArrayList<>();
    for (String pair : rawQuery.split("&", -1)) {
      if (!pair.isEmpty()) {
        int equals = pair.indexOf('=');
        parameters.add(
            equals < 0
                ? Map.entry(decode(pair), "")
                : Map.entry(decode(pair.substring(0, equals)), decode(pair.substring(equals + 1))));
      }
    }
    return parameters;
  }

  private static String encode(String text, boolean keepSlashes) {
    StringBuilder encoded = new StringBuilder(text.length() + 16);
    for (byte b : text.getBytes(UTF_8)) {
      boolean plain =
          (b >= 'a' && b <= 'z')
              || (b >= 'A' && b <= 'Z')
              || (b >= '0' && b <= '9')
              || "-._~".indexOf(b) >= 0
              || (keepSlashes && b == '/');
      if (plain) {
        encoded.append((char) b);
      } else {
        encoded.append('%').append(HEX.charAt((b >> 4) & 15)).append(HEX.charAt(b & 15));
      }
    }
    return encoded.toString();
  }
}
