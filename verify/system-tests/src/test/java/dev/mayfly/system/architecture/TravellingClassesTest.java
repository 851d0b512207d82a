package dev.mayfly.system.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import dev.mayfly.tables.TableColumn;
import java.io.Serializable;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.io.FileIO;
import org.junit.jupiter.api.Test;

/** A worker reads a plan without Iceberg's library, and Java then looks at every signature. */
class TravellingClassesTest {
  @Test
  void noSerializableClassNamesTheLibraryInASignature() {
    List<Class<?>> travelling =
        Modules.classesOf("tables").stream()
            .<Class<?>>map(JavaClass::reflect)
            .filter(Serializable.class::isAssignableFrom)
            .filter(type -> !FileIO.class.isAssignableFrom(type) && !type.isEnum())
            .toList();

    assertThat(travelling).contains(TableColumn.class);
    assertThat(
            travelling.stream()
                .flatMap(
                    type ->
                        Stream.<Object[]>of(
                            type.getDeclaredMethods(),
                            type.getDeclaredConstructors(),
                            type.getDeclaredFields()))
                .flatMap(Stream::of)
                .map(Object::toString))
        .noneMatch(signature -> signature.contains("org.apache.iceberg"));
  }
}
