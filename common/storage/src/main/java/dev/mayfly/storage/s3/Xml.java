package dev.mayfly.storage.s3;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Just enough XML for S3's replies, whose inner elements have no attributes and never nest in
 * themselves. It spares workers the JDK's parser.
 */
public final class Xml {
  private Xml() {}

  /** An element that holds a value as text. */
  public static String element(String name, Object value) {
    StringBuilder xml = new StringBuilder().append('<').append(name).append('>');
    String text = value.toString();
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c < ' ' || c == '<' || c == '>' || c == '&') {
        xml.append("&#").append((int) c).append(';');
      } else {
        xml.append(c);
      }
    }
    return xml.append("</").append(name).append('>').toString();
  }

  /** Whether a reply ends with the end of its root, which may be an empty element. */
  static boolean isWholeResult(String xml) {
    String last = xml.substring(xml.lastIndexOf('<') + 1).strip();
    return last.startsWith("/")
        ? last.endsWith("Result>")
        : last.startsWith("DeleteResult") && last.endsWith("/>");
  }

  /** Whether XML 1.0 can carry the text. */
  static boolean canHold(String text) {
    return text.chars().allMatch(c -> c >= ' ' && c < 0xFFFE);
  }

  /** The raw contents of every element of that name. */
  public static List<String> all(String xml, String name) {
    String open = "<" + name + ">";
    String close = "</" + name + ">";
    List<String> found = new ArrayList<>();
    int start = xml.indexOf(open);
    for (int end; start >= 0 && (end = xml.indexOf(close, start)) >= 0; ) {
      found.add(xml.substring(start + open.length(), end));
      start = xml.indexOf(open, end);
    }
    return found;
  }

  /** The text of the first element of that name, or "" if there is none. */
  public static String text(String xml, String name) {
    String open = "<" + name + ">";
    int start = xml.indexOf(open);
    int end = start < 0 ? -1 : xml.indexOf("</" + name + ">", start);
    return end < 0 ? "" : unescape(xml.substring(start + open.length(), end));
  }

  public static String required(String xml, String name) throws IOException {
    String text = text(xml, name);
    if (text.isEmpty()) {
      throw new IOException("the store's reply has no " + name + "; is the endpoint an S3 server?");
    }
    return text;
  }

  private static String unescape(String raw) {
    StringBuilder text = new StringBuilder();
    int done = 0;
    for (int at, end; (at = raw.indexOf('&', done)) >= 0 && (end = raw.indexOf(';', at)) >= 0; ) {
      text.append(raw, done, at).appendCodePoint(entity(raw.substring(at + 1, end)));
      done = end + 1;
    }
    return text.append(raw, done, raw.length()).toString();
  }

  private static int entity(String name) {
    return switch (name) {
      case "amp" -> '&';
      case "lt" -> '<';
      case "gt" -> '>';
      case "quot" -> '"';
      case "apos" -> '\'';
      default ->
          name.startsWith("#x")
              ? Integer.parseInt(name.substring(2), 16)
              : name.startsWith("#") ? Integer.parseInt(name.substring(1)) : '?';
    };
  }
}
