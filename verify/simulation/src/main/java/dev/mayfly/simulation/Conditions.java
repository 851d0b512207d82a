package dev.mayfly.simulation;

import dev.mayfly.scheduler.core.Settings;
import dev.mayfly.simulation.world.World;
import java.time.Duration;
import java.util.List;

/**
 * The settings and surroundings that a seed draws.
 *
 * @param skewMs the most that a scheduler's clock is off, either way
 * @param quota the most workers that the platform runs at once
 * @param reportsEnds whether the platform tells the scheduler how invocations end
 */
record Conditions(Settings settings, int skewMs, int quota, boolean reportsEnds) {
  static Conditions draw(World world) {
    int slots = world.between(2, 10);
    Settings settings =
        new Settings(
            slots,
            slots % 4 == 2
                ? List.of("a", "b", "larger=4GB", "largest=8GB")
                : List.of("a", "b", "c").subList(0, 1 + slots % 3),
            Duration.ofSeconds(1),
            Duration.ofSeconds(world.between(3, 10)),
            Duration.ofSeconds(world.between(12, 45)),
            Duration.ofSeconds(1),
            Duration.ofSeconds(20),
            world.chance(0.5)
                ? Duration.ofSeconds(world.between(6, 15))
                : Settings.DEFAULTS.stuckAfter(),
            Settings.DEFAULTS.headStart(),
            Duration.ofSeconds(30),
            world.chance(0.5) ? Duration.ofSeconds(20) : Duration.ofDays(7),
            world.pick(List.of(1, 100)),
            world.between(3, 8),
            world.between(2, 4),
            world.pick(List.of(40, 1000)),
            Settings.DEFAULTS.maxHeldBytes(),
            Settings.DEFAULTS.speeds());
    return new Conditions(
        settings,
        world.pick(List.of(0, 500, 2000, 90_000)),
        world.chance(0.25) ? world.between(2, slots) : 4 * slots,
        world.chance(0.7));
  }
}
