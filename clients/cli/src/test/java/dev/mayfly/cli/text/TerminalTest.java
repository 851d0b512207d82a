package dev.mayfly.cli.text;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class TerminalTest {
  private static final char REVERSES = 0x202e;
  private static final String UNRULY = "é\u001b[2J\r\n\u009b\u007f" + REVERSES;

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final Terminal terminal = new Terminal(bytes, bytes, 80);

  @Test
  void spellsOutControlCharacters() {
    terminal.print(UNRULY);
    assertThat(bytes.toString(UTF_8)).isEqualTo("é\\u001b[2J\\u000d\\u000a\\u009b\\u007f\\u202e\n");
  }

  @Test
  void jsonIsSafeToShowAndStillHoldsTheText() {
    terminal.json(List.of(UNRULY));
    assertThat(bytes.toString(UTF_8)).matches("[ -~é\n]+");
    assertThat(JsonMapper.shared().readValue(bytes.toByteArray(), String[].class))
        .containsExactly(UNRULY);
  }

  @Test
  void otherOutputErasesLiveProgressOnce() {
    terminal.redraw(List.of("one", "two"));
    bytes.reset();
    terminal.note("a");
    terminal.print("b");
    assertThat(bytes.toString(UTF_8)).isEqualTo("\u001b[2F\u001b[Ja\nb\n");
  }
}
