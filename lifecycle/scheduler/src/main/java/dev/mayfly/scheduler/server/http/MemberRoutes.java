package dev.mayfly.scheduler.server.http;

import dev.mayfly.replication.LogStatus;
import dev.mayfly.replication.Member;
import dev.mayfly.replication.ReplicatedLog;
import dev.mayfly.scheduler.api.MemberStatus;
import dev.mayfly.scheduler.api.Refusal;
import dev.mayfly.scheduler.api.SignedIn;
import dev.mayfly.scheduler.server.loop.Driver;
import dev.mayfly.scheduler.server.loop.RefusedException;
import dev.mayfly.scheduler.server.members.Directory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a member says of itself, and the operator's two ways to repair a cluster. */
final class MemberRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(MemberRoutes.class);

  /** A member's new host and Raft port. */
  record Replacement(String name, String host, int port) {}

  private final Driver driver;
  private final ReplicatedLog log;
  private final Directory directory;

  MemberRoutes(Driver driver, ReplicatedLog log, Directory directory) {
    this.driver = driver;
    this.log = log;
    this.directory = directory;
  }

  MemberStatus status() {
    LogStatus status = log.status();
    boolean leads = driver.leads();
    return new MemberStatus(
        directory.self(),
        leads,
        leads ? directory.ownUrl() : directory.otherLeaderUrl().orElse(null),
        status.term(),
        status.appliedIndex(),
        status.gatedBecause(),
        System.currentTimeMillis(),
        status.members().size(),
        status.growthWaitsFor(),
        status.slowness(),
        status.handedOver());
  }

  SignedIn signedIn(Call call, List<String> gateways) {
    return new SignedIn(
        call.caller().analyst(),
        call.caller().admin(),
        call.access().trusted(),
        directory.urls(),
        gateways);
  }

  MemberStatus overrideWait(Call call) {
    call.requireAdmin();
    LOG.warn("{} overrides the wait for the other members", call.caller().analyst());
    return statusAfter(log.overrideWait());
  }

  MemberStatus replace(Call call) {
    call.requireAdmin();
    Replacement body = call.json(Replacement.class);
    Member member;
    try {
      member =
          new Member(
              Json.required(body.name(), "name"), Json.text(body.host(), "host", 255), body.port());
    } catch (IllegalArgumentException e) {
      throw Json.invalid(String.valueOf(e.getMessage()));
    }
    LOG.warn("{} moves {} to {}", call.caller().analyst(), member.name(), member.address());
    return statusAfter(log.replaceMember(member));
  }

  private MemberStatus statusAfter(CompletableFuture<Void> repair) {
    return Call.await(
        repair.handle(
            (_, failure) -> {
              if (failure != null) {
                throw new RefusedException(Refusal.Reason.CONFLICT, reason(failure));
              }
              return status();
            }));
  }

  private static String reason(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean wrapped = failure instanceof CompletionException;
    return String.valueOf(wrapped && cause != null ? cause.getMessage() : failure.getMessage());
  }
}
