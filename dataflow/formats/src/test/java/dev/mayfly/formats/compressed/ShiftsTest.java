package dev.mayfly.formats.compressed;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ShiftsTest {
  private static final List<String> SHIFTS =
      List.of(
          "\016 \017 \033(B \033(J \033(I \033$B \033$@ \033$(D \033$)C \033&@\033$B \n"
              .split(" "));

  /** Those of Unicode have byte order marks, which {@link Transcoder} sees to. */
  static List<Charset> charsets() {
    return Charset.availableCharsets().values().stream()
        .filter(each -> Shifts.areKnownIn(each) && !each.name().startsWith("UTF-"))
        .filter(each -> each.newEncoder().maxBytesPerChar() > 1)
        .toList();
  }

  /** Feeds random bytes and shifts, and keeps those that the encoding allows. */
  @ParameterizedTest
  @MethodSource("charsets")
  void aNewDecoderGoesOnAsTheOldOneWould(Charset charset) {
    Random random = new Random(1);
    String accepted = "";
    for (int step = 0; step < 3000; step++) {
      String next =
          random.nextBoolean() ? SHIFTS.get(random.nextInt(SHIFTS.size())) : letter(random);
      var shifts = new Shifts(charset);
      shifts.follow(accepted.getBytes(ISO_8859_1), accepted.length());
      CharsetDecoder old = charset.newDecoder();
      CharsetDecoder resumed = charset.newDecoder();
      var _ = decode(old, accepted);
      assertThat(decode(resumed, shifts.replay())).isEmpty();

      String text = decode(old, next);
      assertThat(decode(resumed, next)).as("step %d", step).isEqualTo(text);
      if (text != null) {
        accepted = accepted.length() > 100 ? "" : accepted + next;
      }
    }
  }

  private static String letter(Random random) {
    int high = random.nextBoolean() ? 0x80 : 0;
    return "%c%c".formatted(high + random.nextInt(0x30, 0x70), high + random.nextInt(0x30, 0x70));
  }

  /** Null unless it takes all of them. */
  private static @Nullable String decode(CharsetDecoder decoder, String bytes) {
    ByteBuffer in = ByteBuffer.wrap(bytes.getBytes(ISO_8859_1));
    CharBuffer out = CharBuffer.allocate(2 * bytes.length());
    return decoder.decode(in, out, false).isError() || in.hasRemaining()
        ? null
        : out.flip().toString();
  }
}
