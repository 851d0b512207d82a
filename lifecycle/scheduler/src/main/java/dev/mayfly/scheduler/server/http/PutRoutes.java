package dev.mayfly.scheduler.server.http;

import static dev.mayfly.scheduler.server.http.Call.await;

import dev.mayfly.proto.PutScope;
import dev.mayfly.proto.PutStep;
import dev.mayfly.scheduler.api.PutRequest;
import dev.mayfly.scheduler.api.PutStatus;
import dev.mayfly.scheduler.server.loop.Driver;
import java.util.List;

/** The steps by which a put takes its turn. Each method blocks its caller. */
final class PutRoutes {
  private static final int NAME_CHARACTERS = 1024;

  private final Driver driver;

  PutRoutes(Driver driver) {
    this.driver = driver;
  }

  PutStatus begin(Call call) {
    List<String> names = Json.required(call.json(PutRequest.class).names(), "names");
    Json.check(!names.isEmpty(), "names is empty");
    for (String name : names) {
      Json.check(
          !Json.text(name, "a name", NAME_CHARACTERS).endsWith("/"), "a name ends with a slash");
    }
    Json.check(
        PutRequest.weight(names) <= PutRequest.MOST_WEIGHT,
        "there are too many names; give their folder instead");
    return log(call, PutStep.newBuilder().setBegin(PutScope.newBuilder().addAllNames(names)));
  }

  PutStatus sending(Call call) {
    return log(call, PutStep.newBuilder().setSending(true));
  }

  PutStatus hold(Call call) {
    return log(call, PutStep.newBuilder().setHold(true));
  }

  PutStatus finish(Call call) {
    return log(call, PutStep.newBuilder().setEnd(true));
  }

  PutStatus release(Call call) {
    return log(call, PutStep.newBuilder().setEnd(false));
  }

  private PutStatus log(Call call, PutStep.Builder step) {
    return await(driver.put(step.setToken(call.job()).setAnalyst(call.caller().analyst()).build()));
  }
}
