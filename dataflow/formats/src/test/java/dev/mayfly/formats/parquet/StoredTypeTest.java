package dev.mayfly.formats.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoredTypeTest {
  @ParameterizedTest
  @CsvSource({
    "INT64, DATE",
    "INT32, TIMESTAMP_MILLIS",
    "DOUBLE, TIMESTAMP_MICROS",
    "DOUBLE, DECIMAL",
    "BYTE_ARRAY, INT_64",
    "FIXED_LEN_BYTE_ARRAY, TIMESTAMP_MICROS"
  })
  void aMeaningInAnUnknownLayoutIsNotRead(Type layout, ConvertedType meaning) {
    var element = new SchemaElement("a").setType(layout).setConverted_type(meaning);

    assertThat(StoredType.of(element.setType_length(16)).meaning())
        .isEqualTo(StoredType.Meaning.UNSUPPORTED);
  }
}
