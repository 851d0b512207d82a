package dev.mayfly.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.mayfly.storage.Credentials;
import dev.mayfly.storage.RetryLimits;
import dev.mayfly.storage.StorageSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class VersioningTest {
  private static final String ENABLED = "<Status>Enabled</Status>";
  private static final String OLD_VERSIONS =
      "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>";

  private record Answer(int status, String body) {
    static Answer error(int status, String code) {
      return new Answer(status, "<Error><Code>" + code + "</Code></Error>");
    }
  }

  private static Versioning ask(Answer versioning, Answer lifecycle) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            Answer answer =
                exchange.getRequestURI().getQuery().startsWith("versioning")
                    ? versioning
                    : lifecycle;
            exchange.sendResponseHeaders(answer.status(), answer.body().length());
            exchange.getResponseBody().write(answer.body().getBytes(UTF_8));
          }
        });
    server.start();
    try {
      URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
      var settings =
          new StorageSettings(List.of(endpoint), "bucket", new Credentials("a", "b", null));
      return Versioning.of(settings, RetryLimits.DEFAULT, "_mayfly/");
    } finally {
      server.stop(0);
    }
  }

  private static Versioning withRule(String rule) throws IOException {
    return ask(new Answer(200, ENABLED), new Answer(200, "<Rule>" + rule + "</Rule>"));
  }

  @Test
  void onlyALiveRuleForOldVersionsUnderThePrefixRemovesThem() throws IOException {
    assertThat(withRule(ENABLED + OLD_VERSIONS)).isEqualTo(Versioning.EXPIRING);
    assertThat(withRule("<Filter><Prefix>_mayfly/</Prefix></Filter>" + ENABLED + OLD_VERSIONS))
        .isEqualTo(Versioning.EXPIRING);
    for (String rule :
        List.of(
            "<Filter><Prefix>logs/</Prefix></Filter>" + ENABLED + OLD_VERSIONS,
            "<Filter><Tag><Key>k</Key></Tag></Filter>" + ENABLED + OLD_VERSIONS,
            "<Status>Disabled</Status>" + OLD_VERSIONS,
            ENABLED + "<Expiration><Days>1</Days></Expiration>")) {
      assertThat(withRule(rule)).as(rule).isEqualTo(Versioning.KEEPING);
    }
  }

  @Test
  void missingAndForbiddenSettingsAreToldApart() throws IOException {
    Answer noRules = Answer.error(404, "NoSuchLifecycleConfiguration");
    assertThat(ask(new Answer(200, ENABLED), noRules)).isEqualTo(Versioning.KEEPING);
    assertThat(ask(new Answer(200, "<VersioningConfiguration/>"), noRules))
        .isEqualTo(Versioning.OFF);
    assertThat(ask(Answer.error(501, "NotImplemented"), noRules)).isEqualTo(Versioning.OFF);
    assertThat(ask(Answer.error(403, "AccessDenied"), noRules)).isEqualTo(Versioning.UNKNOWN);
  }
}
