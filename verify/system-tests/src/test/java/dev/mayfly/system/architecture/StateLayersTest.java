package dev.mayfly.system.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaMember;
import com.tngtech.archunit.core.domain.JavaModifier;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The state spans several packages, so the compiler alone can't keep others from changing it. */
class StateLayersTest {
  private static final String STATE = "dev.mayfly.scheduler.core.state";

  @Test
  void onlyTheStateTouchesItsFieldsOrChangesItself() {
    Set<String> guarded =
        Modules.classesOf("scheduler-core").stream()
            .filter(StateLayersTest::isOfTheState)
            .flatMap(type -> type.getMembers().stream())
            .filter(StateLayersTest::isGuarded)
            .map(JavaMember::getFullName)
            .collect(Collectors.toSet());
    List<String> intrusions =
        Stream.of("scheduler-core", "scheduler")
            .flatMap(module -> Modules.classesOf(module).stream())
            .filter(type -> !isOfTheState(type))
            .flatMap(type -> type.getAccessesFromSelf().stream())
            .filter(access -> guarded.contains(access.getTarget().getFullName()))
            .map(JavaAccess::getDescription)
            .toList();

    assertThat(guarded).contains(STATE + ".jobs.Job.state", STATE + ".jobs.Task.reset()");
    assertThat(intrusions).isEmpty();
  }

  private static boolean isOfTheState(JavaClass type) {
    return type.getName().startsWith(STATE + ".");
  }

  private static boolean isGuarded(JavaMember member) {
    return member instanceof JavaField
        ? !member.getModifiers().contains(JavaModifier.STATIC)
        : member.isAnnotatedWith(STATE + ".jobs.ForRules");
  }
}
