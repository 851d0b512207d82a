package dev.mayfly.system.architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import java.io.ObjectInput;
import java.net.URLClassLoader;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Dependencies point one way, and each process carries only what it needs. */
class BoundariesTest {
  static Set<String> modules() {
    return Modules.MAY_USE.keySet();
  }

  /** Maven alone would let a module use whatever its dependencies bring along. */
  @ParameterizedTest
  @MethodSource("modules")
  void aModuleUsesOnlyTheModulesBelowIt(String module) {
    Set<String> allowed =
        Stream.concat(Stream.of(module), Modules.MAY_USE.get(module).stream())
            .flatMap(each -> Modules.classesOf(each).stream())
            .map(JavaClass::getPackageName)
            .collect(Collectors.toSet());
    DescribedPredicate<JavaClass> elsewhere =
        DescribedPredicate.describe(
            "are outside " + Modules.MAY_USE.get(module),
            type ->
                type.getPackageName().startsWith("dev.mayfly")
                    && !allowed.contains(type.getPackageName()));

    noClasses()
        .should()
        .dependOnClassesThat(elsewhere)
        .allowEmptyShould(module.equals("sql"))
        .check(Modules.classesOf(module));
  }

  /** These two initialize {@code BigDecimal}, a tenth of a start. {@code DurationMath} does not. */
  @Test
  void aWorkerStartsWithoutDecimals() {
    noClasses()
        .that()
        .resideOutsideOfPackage("..training..")
        .should()
        .callMethod(Duration.class, "multipliedBy", long.class)
        .orShould()
        .callMethod(Duration.class, "dividedBy", long.class)
        .check(Modules.classesOf("worker"));
  }

  @Test
  void theApiNeedsOnlyTheJdk() {
    classes()
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage("dev.mayfly.api..", "java..", "org.jspecify..")
        .check(Modules.classesOf("api"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"worker", "storage", "protocol"})
  void aWorkerStartsWithoutHeavyLibraries(String module) {
    noClasses()
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "io.netty..", "tools.jackson..", "software.amazon..", "java.net.http..")
                // BoringSSL's bindings need nothing else of Netty.
                .and(resideOutsideOfPackage("io.netty.internal.tcnative")))
        .check(Modules.classesOf(module));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "scheduler",
        "scheduler-core",
        "scheduler-api",
        "replication",
        "manifest",
        "protocol",
        "http",
        "storage"
      })
  void theSchedulerNeverDeserializesObjectsOrLoadsCode(String module) {
    noClasses()
        .should()
        .dependOnClassesThat()
        .areAssignableTo(ObjectInput.class)
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(URLClassLoader.class)
        .orShould()
        .beAssignableTo(ClassLoader.class)
        .orShould()
        .callMethod(Class.class, "forName", String.class)
        .check(Modules.classesOf(module));
  }
}
