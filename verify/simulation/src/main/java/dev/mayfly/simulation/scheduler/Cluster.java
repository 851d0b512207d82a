package dev.mayfly.simulation.scheduler;

import dev.mayfly.scheduler.api.JobStatus;
import dev.mayfly.scheduler.core.Effect;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.scheduler.core.state.catalog.Entries;
import dev.mayfly.simulation.log.Group;
import dev.mayfly.simulation.world.Connection;
import dev.mayfly.simulation.world.World;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** The three members, as workers and clients reach them. */
public final class Cluster {
  static final String ID = "simulated";
  static final List<String> ADDRESSES = List.of("scheduler:0", "scheduler:1", "scheduler:2");

  private final World world;
  private final List<Member> members;

  public Cluster(Surroundings around, boolean upgrades) {
    world = around.world();
    Group group = new Group(world);
    Upgrade upgrade = new Upgrade(world, upgrades);
    members =
        IntStream.range(0, Group.SIZE)
            .mapToObj(id -> new Member(around, upgrade, group, id))
            .toList();
  }

  public List<Member> members() {
    return members;
  }

  /** A member that believes it leads, rightly or not, or else any. */
  public Member anyLeader() {
    List<Member> leaders = members.stream().filter(Member::leads).toList();
    return world.pick(leaders.isEmpty() ? members : leaders);
  }

  /** Opens a worker's connection. Returns false if nothing listens at the address. */
  public boolean accept(String address, Connection connection) {
    return members.get(ADDRESSES.indexOf(address)).process().accept(connection);
  }

  /** Sends a request, given its number. An answer or a refusal may come back. */
  public void request(LongFunction<Event> request, Consumer<Effect> reply) {
    Scheduler scheduler = anyLeader().process();
    scheduler.node.after(world.latencyMs(), () -> scheduler.request(request, reply));
  }

  /** What a member that believes it leads says of a job. */
  public Optional<JobStatus> status(String job) {
    return anyLeader().process().status(job);
  }

  /** What a client notes of its key before it plans. The member that tells it may be behind. */
  public String keyStamp(String analyst, String key) {
    return anyLeader().process().keyStamp(analyst, key);
  }

  /** The catalog that some member would serve, which may be behind. */
  public Entries anyCatalog() {
    return anyLeader().process().catalog();
  }

  /** What some member has applied, as a snapshot. */
  public byte[] anyState() {
    return anyLeader().process().snapshot();
  }

  public boolean isUpToDate() {
    return members.stream().allMatch(Member::isUpToDate);
  }

  /** Shows the oracle each member's whole state. */
  public void compareStates() {
    members.forEach(member -> member.process().compareState());
  }
}
