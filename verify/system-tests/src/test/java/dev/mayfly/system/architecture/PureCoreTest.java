package dev.mayfly.system.architecture;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.lang.ArchRule;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The code that the simulator drives gets time and chance as arguments, and does no I/O. */
class PureCoreTest {
  /** Classes that reach outside, or start or wait for threads. */
  private static final String IMPURE_CLASSES =
      String.join(
          "|",
          "javax?\\.net\\..*",
          "java\\.nio\\.(file|channels)\\..*",
          "java\\.io\\.(File.*|RandomAccessFile|Console|PrintStream)",
          "java\\.lang\\.(Thread.*|Process.*|Runtime)",
          "java\\.util\\.concurrent\\.(?!TimeUnit$).*",
          "java\\.util\\.(Timer|Date|Calendar|logging\\..*)",
          "java\\.time\\.(Clock|InstantSource)",
          "java\\.security\\.SecureRandom");

  /** Clocks, unseeded chance and threads, inside classes that are otherwise harmless. */
  private static final String IMPURE_CALLS =
      String.join(
          "|",
          "java\\.lang\\.System\\.(?!arraycopy).*",
          "java\\.time\\.\\w+\\.now\\(.*",
          "java\\.lang\\.(Strict)?Math\\.random\\(\\)",
          "java\\.util\\.(Splittable)?Random\\.<init>\\(\\)",
          "java\\.util\\.random\\.RandomGenerator\\.(getDefault|of)\\(.*",
          "java\\.util\\.UUID\\.randomUUID\\(\\)",
          "java\\.util\\.Collections\\.shuffle\\(java\\.util\\.List\\)",
          "java\\..*\\.(parallel|parallelStream|wait)\\(.*");

  @ParameterizedTest
  @CsvSource({"scheduler-core, dev.mayfly.scheduler.core..", "worker, dev.mayfly.worker.lease.."})
  void theCoreIsPure(String module, String packages) {
    JavaClasses core =
        Modules.classesOf(module).that(JavaClass.Predicates.resideInAPackage(packages));

    pure().check(core);
    classes()
        .should()
        .onlyDependOnClassesThat()
        .resideInAnyPackage(
            packages,
            "dev.mayfly.proto",
            "dev.mayfly.protocol",
            "dev.mayfly.scheduler.api..",
            "com.google.protobuf",
            "java..",
            "org.jspecify..")
        .check(core);
  }

  @Test
  void theRuleCatchesTheCodeAroundTheCore() {
    assertThat(pure().evaluate(Modules.classesOf("worker")).getFailureReport().toString())
        .contains("java.net.Socket", "java.nio.file.Files", "java.lang.Thread", "System.nanoTime");
  }

  private static ArchRule pure() {
    return noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching(IMPURE_CLASSES)
        .orShould()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "reads a clock, draws unseeded or uses threads",
                access -> access.getTarget().getFullName().matches(IMPURE_CALLS)));
  }
}
