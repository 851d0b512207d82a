package dev.mayfly.scheduler.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.WireFormat;
import dev.mayfly.proto.LogEntry;
import dev.mayfly.protocol.Release;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The messages that the last release knows. It would ignore any other field, and so replay a log to
 * a wrong state. {@code protoc -o FILE *.proto} has written them from that release's sources.
 */
final class LastRelease {
  private static final Map<String, DescriptorProto> MESSAGES = new HashMap<>();
  private static final Map<String, EnumDescriptorProto> ENUMS = new HashMap<>();

  static {
    try (InputStream in = LastRelease.class.getResourceAsStream("/messages-of-0.6.0.pb")) {
      for (var file : FileDescriptorSet.parseFrom(in).getFileList()) {
        learn("." + file.getPackage(), file.getMessageTypeList(), file.getEnumTypeList());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private LastRelease() {}

  private static void learn(
      String scope, List<DescriptorProto> messages, List<EnumDescriptorProto> enums) {
    enums.forEach(each -> ENUMS.put(scope + "." + each.getName(), each));
    for (DescriptorProto message : messages) {
      String name = scope + "." + message.getName();
      MESSAGES.put(name, message);
      learn(name, message.getNestedTypeList(), message.getEnumTypeList());
    }
  }

  /** Until the level is raised, an entry may hold nothing new. */
  static void assertCouldRead(LogEntry entry) {
    if (entry.getFormatVersion() > Release.CURRENT.oldestLevel()) {
      return;
    }
    List<String> unknown = new ArrayList<>();
    try {
      check(".mayfly.LogEntry", entry.toByteArray(), unknown);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    assertThat(unknown).as("what is logged before the raise, and new since 0.6.0").isEmpty();
  }

  private static void check(String type, byte[] message, List<String> unknown) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(message);
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      int number = WireFormat.getTagFieldNumber(tag);
      FieldDescriptorProto field =
          MESSAGES.get(type).getFieldList().stream()
              .filter(each -> each.getNumber() == number)
              .findAny()
              .orElse(null);
      if (field == null) {
        unknown.add("field " + number + " of " + type);
        in.skipField(tag);
      } else if (MESSAGES.containsKey(field.getTypeName())) {
        check(field.getTypeName(), in.readByteArray(), unknown);
      } else if (!ENUMS.containsKey(field.getTypeName())) {
        in.skipField(tag);
      } else if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_VARINT) {
        checkValue(field.getTypeName(), in.readEnum(), unknown);
      } else {
        for (var packed = in.readBytes().newCodedInput(); !packed.isAtEnd(); ) {
          checkValue(field.getTypeName(), packed.readEnum(), unknown);
        }
      }
    }
  }

  private static void checkValue(String type, int value, List<String> unknown) {
    if (ENUMS.get(type).getValueList().stream().noneMatch(each -> each.getNumber() == value)) {
      unknown.add("value " + value + " of " + type);
    }
  }
}
