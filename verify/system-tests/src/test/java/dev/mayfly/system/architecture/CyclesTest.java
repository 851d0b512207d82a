package dev.mayfly.system.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * The scheduler's state and the planner can each be read from the bottom up. Files need each other
 * only where their objects point at each other.
 */
class CyclesTest {
  private static final String STATE = "dev.mayfly.scheduler.core.state";
  private static final String PLANNER = "dev.mayfly.operators.planner";

  @Test
  void inTheStateOnlyAJobAndItsPartsNeedEachOther() {
    assertThat(cycles("scheduler-core", STATE, JavaClass::getPackageName)).isEmpty();
    assertThat(cycles("scheduler-core", STATE, CyclesTest::fileOf))
        .containsExactly(
            Set.of(
                "jobs.Job", "jobs.Stage", "jobs.Task", "jobs.Lease", "jobs.Merge", "jobs.Merges"));
  }

  /** A flow's table starts other flows, and a join's stored side has passed others' filters. */
  @Test
  void inThePlannerOnlyTwoRecursiveStructuresNeedThemselves() {
    assertThat(cycles("operators", PLANNER, JavaClass::getPackageName)).isEmpty();
    assertThat(cycles("operators", PLANNER, CyclesTest::fileOf))
        .containsExactlyInAnyOrder(
            Set.of("stages.Flow", "stages.Pipe", "stages.BranchedStages", "stages.WholeTable"),
            Set.of("joins.KeyFilter", "joins.StoredSide"));
  }

  private static String fileOf(JavaClass type) {
    return type.getName().replaceFirst("\\$.*", "");
  }

  /** The groups of units below a package in which each needs all the others. */
  private static Set<Set<String>> cycles(
      String module, String root, Function<JavaClass, String> unitOf) {
    Function<JavaClass, String> name = unitOf.andThen(unit -> unit.replace(root + ".", ""));
    Map<String, Set<String>> needs = new HashMap<>();
    for (JavaClass type : Modules.classesOf(module)) {
      for (Dependency dependency : type.getDirectDependenciesFromSelf()) {
        JavaClass target = dependency.getTargetClass().getBaseComponentType();
        if (type.getName().startsWith(root) && target.getName().startsWith(root)) {
          needs.computeIfAbsent(name.apply(type), _ -> new HashSet<>()).add(name.apply(target));
        }
      }
    }
    return needs.keySet().stream()
        .map(
            unit ->
                reachedFrom(unit, needs).stream()
                    .filter(other -> reachedFrom(other, needs).contains(unit))
                    .collect(Collectors.toSet()))
        .filter(group -> group.size() > 1)
        .collect(Collectors.toSet());
  }

  private static Set<String> reachedFrom(String start, Map<String, Set<String>> needs) {
    Set<String> reached = new HashSet<>();
    Deque<String> open = new ArrayDeque<>(List.of(start));
    while (!open.isEmpty()) {
      String unit = open.pop();
      if (reached.add(unit)) {
        open.addAll(needs.getOrDefault(unit, Set.of()));
      }
    }
    return reached;
  }
}
