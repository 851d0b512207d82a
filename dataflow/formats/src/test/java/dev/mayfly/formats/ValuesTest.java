package dev.mayfly.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.api.task.BadInputException;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A value is read exactly, or refused with the fix. */
class ValuesTest {
  private static MemoryTable table(String type, String text, String options) {
    String[] pairs = options == null ? new String[0] : options.split("(?<!cst)=|&", -1);
    return new MemoryTable("v " + type, pairs).with("a.tsv", "v\n" + text + "\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          INTEGER       | -2147483648                  | -2147483648                |
          INTEGER       | +007                         | 7                          |
          INTEGER       | 12.0                         | 12                         |
          INTEGER       | 1.000                        | 1000                       | thousands_separator=.&decimal_separator=,
          BIGINT        | -9223372036854775808         | -9223372036854775808       |
          BIGINT        | 1,234,567                    | 1234567                    | thousands_separator=,
          DECIMAL(5,2)  | -999.9                       | -999.90                    |
          DECIMAL(5,2)  | .50000                       | 0.50                       |
          DECIMAL(5,2)  | 1.5e2                        | 150.00                     |
          DECIMAL(5,2)  | 1,25                         | 1.25                       | decimal_separator=,
          DECIMAL(5,2)  | -1.005                       | -1.01                      | excess_digits=round
          DECIMAL(38,1) | 123456789012345678901234.5   | 123456789012345678901234.5 |
          DOUBLE        | -0.0                         | -0.0                       |
          DOUBLE        | 0.1                          | 0.1                        |
          DOUBLE        | -inf                         | -Infinity                  |
          BOOLEAN       | Yes                          | true                       |
          DATE          | 2024-02-29                   | 2024-02-29                 |
          DATE          | 2024-2-9 00:00:00            | 2024-02-09                 |
          DATE          | 01/02/2024                   | 2024-02-01                 | date_format=dd/MM/yyyy
          DATE          | 1-FEB-24                     | 2024-02-01                 | date_format=d-MMM-yy
          TIMESTAMP     | 2024-01-02                   | 2024-01-02T00:00           |
          TIMESTAMP     | 2024-01-02 3:04              | 2024-01-02T03:04           |
          TIMESTAMP     | 1969-12-31T23:59:59.25Z      | 1969-12-31T23:59:59.250    |
          TIMESTAMP     | 2024-01-02T03:04:05+05:30    | 2024-01-01T21:34:05        |
          TIMESTAMP     | 2024-01-02 03:04:05.5-08     | 2024-01-02T11:04:05.500    |
          TIMESTAMP     | 2024-01-02 03:04:05 UTC      | 2024-01-02T03:04:05        |
          TIMESTAMP     | 2024-01-02 03:04:05.1234567  | 2024-01-02T03:04:05.123456 | excess_digits=round
          TIMESTAMP     | 1/2/2024 3:04 pm             | 2024-01-02T15:04           | timestamp_format=M/d/yyyy h:mm a
          DATE          | 1/5/26                       | 2026-01-05                 | date_format=M/d/y
          DATE          | 1/5/1926                     | 1926-01-05                 | date_format=M/d/y
          DATE          | 1/5/0026                     | 0026-01-05                 | date_format=M/d/y
          DATE          | 1/5/44 AD                    | 0044-01-05                 | date_format=M/d/y G
          DATE          | 260105                       | 2026-01-05                 | date_format=uMMdd
          DATE          | 0105999                      | 0999-01-05                 | date_format=MMddy
          TIMESTAMP     | y 1/5/26 3:04                | 2026-01-05T03:04           | timestamp_format='y' M/d[/y H:mm]
          TIMESTAMP     | 2027-07-01 12 BST            | 2027-07-01T11:00           | timestamp_format=yyyy-MM-dd HH z
          TIMESTAMP     | 2027-07-01 12 est            | 2027-07-01T17:00           | timestamp_format=yyyy-MM-dd HH z
          TIMESTAMP     | 2027-01-04 12 AEST           | 2027-01-04T02:00           | timestamp_format=yyyy-MM-dd HH zzz
          TIMESTAMP     | Jul 1 12 MST 2027            | 2027-07-01T19:00           | timestamp_format=MMM d HH z yyyy
          TIMESTAMP     | 2027-07-01 12 UTC            | 2027-07-01T12:00           | timestamp_format=yyyy-MM-dd HH z
          TIMESTAMP     | 2027-07-01 12 GMT+02:00      | 2027-07-01T10:00           | timestamp_format=yyyy-MM-dd HH z
          TIMESTAMP     | 2027-07-01 12 Europe/London  | 2027-07-01T11:00           | timestamp_format=yyyy-MM-dd HH VV
          TIMESTAMP     | 2027-07-01 12 CST            | 2027-07-01T04:00           | timestamp_format=yyyy-MM-dd HH z&time_zones=cst=+08:00
          """)
  void reads(String type, String text, String expected, String options) throws IOException {
    assertThat(table(type, text, options).rows().getFirst().get(0)).hasToString(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          BIGINT       | 12345678:1234               | not a number        |
          INTEGER      | 1/                          | not a number        |
          INTEGER      | 2147483648                  | out of range        |
          BIGINT       | 9223372036854775808         | out of range        |
          BIGINT       | 18446744073709551617        | out of range        |
          BIGINT       | 1.23457E+11                 | exponent            |
          BIGINT       | 1.000                       | thousands_separator |
          BIGINT       | 1,000                       | thousands_separator |
          BIGINT       | -                           | null_text           |
          DECIMAL(5,2) | 1000                        | out of range        |
          DECIMAL(5,2) | 1.005                       | excess_digits       |
          DECIMAL(5,2) | 1,5                         | decimal_separator   | thousands_separator=,
          DECIMAL(5,2) | 1.5                         | decimal_separator   | decimal_separator=,
          DOUBLE       | 1e999                       | out of range        |
          DOUBLE       | 1f                          | not a number        |
          BOOLEAN      | 2                           | true, false         |
          DATE         | 01/02/2024                  | date_format         |
          DATE         | 2023-02-29                  | real date           |
          DATE         | 31/02/2024                  | date_format         | date_format=dd/MM/yyyy
          DATE         | 2024-01-02 03:04:05         | TIMESTAMP           |
          TIMESTAMP    | 2024-01-02 24:00:01         | timestamp_format    |
          TIMESTAMP    | 2024-01-02 03:04:05.12345x  | timestamp_format    |
          TIMESTAMP    | 2024-01-02 03:04:05.1234567 | excess_digits       |
          TIMESTAMP    | 2024-01-02 03:04            | timestamp_format    | timestamp_format=yyyy-MM-dd hh:mm
          TIMESTAMP    | 2027-07-01 12 CST           | time_zones          | timestamp_format=yyyy-MM-dd HH z
          TIMESTAMP    | 2027-07-01 12 IST           | time_zones          | timestamp_format=yyyy-MM-dd HH z
          """)
  void refuses(String type, String text, String advice, String options) {
    TextFilesTest.assertRefused(
        table(type, text, options), "a.tsv line 2", "column v", text, advice);
  }

  @Test
  void badOptionsAreNamed() {
    Map.of(
            "delimiter", ";",
            "header", "maybe",
            "separator", "||",
            "skip_rows", "-1",
            "encoding", "klingon",
            "date_format", "%d/%m/%Y",
            "timestamp_format", "yyyy-MM-ddTHH",
            "thousands_separator", ".")
        .forEach(
            (name, value) ->
                assertThatThrownBy(() -> TableOptions.parse(Map.of(name, value)))
                    .isInstanceOf(BadInputException.class)
                    .hasMessageContaining("option " + name));
  }
}
