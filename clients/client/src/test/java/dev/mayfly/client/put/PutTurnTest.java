package dev.mayfly.client.put;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.client.LeaderChecks;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PutTurnTest {
  private static final Duration TAKEN_FOR_KILLED = Duration.ofMinutes(1);

  @Test
  void aPutThatSendsForLongIsHeardFromInTime() throws Exception {
    var kept = new CompletableFuture<Object>();
    LeaderChecks referee =
        (LeaderChecks)
            Proxy.newProxyInstance(
                LeaderChecks.class.getClassLoader(),
                new Class<?>[] {LeaderChecks.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("keepPut")) {
                    kept.complete(arguments[0]);
                  }
                  return method.invoke(LeaderChecks.NONE, arguments);
                });
    PutTurn turn = PutTurn.begin(referee, "t/", Set.of("t/a"), false);

    Object token =
        turn.whileSending(
            () -> kept.orTimeout(TAKEN_FOR_KILLED.toSeconds(), TimeUnit.SECONDS).join());

    assertThat(token).isEqualTo(turn.token());
  }
}
