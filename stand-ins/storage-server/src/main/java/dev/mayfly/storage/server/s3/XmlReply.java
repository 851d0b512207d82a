package dev.mayfly.storage.server.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.mayfly.http.Response;
import dev.mayfly.storage.http.Frames;
import dev.mayfly.storage.s3.Xml;
import java.nio.ByteBuffer;

/** An element being built: a reply's root, or something to nest in it. */
final class XmlReply {
  private final String name;
  private final StringBuilder content = new StringBuilder();

  XmlReply(String name) {
    this.name = name;
  }

  XmlReply add(String element, Object value) {
    content.append(Xml.element(element, value));
    return this;
  }

  XmlReply add(XmlReply child) {
    content.append(child);
    return this;
  }

  Response ok() {
    return withStatus(200);
  }

  Response withStatus(int status) {
    String document = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n" + this;
    byte[] body = document.getBytes(UTF_8);
    return Response.of(status, "application/xml", body)
        .withHeader(
            Frames.BODY_CHECKSUM, Integer.toHexString(Frames.checksum(ByteBuffer.wrap(body))));
  }

  @Override
  public String toString() {
    return "<" + name + ">" + content + "</" + name + ">";
  }
}
