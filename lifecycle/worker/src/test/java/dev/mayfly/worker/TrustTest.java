package dev.mayfly.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.mayfly.storage.http.Tls;
import dev.mayfly.worker.training.TrainingKeys;
import java.security.cert.X509Certificate;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.junit.jupiter.api.Test;

class TrustTest {
  private static X509Certificate[] trusted(TrustManagerFactory trust) {
    return ((X509TrustManager) trust.getTrustManagers()[0]).getAcceptedIssuers();
  }

  @Test
  void aPrivateTruststorePinsTheSchedulersAndLeavesS3Trusted() throws Exception {
    try (TrainingKeys keys = new TrainingKeys("EC")) {
      Tls tls = Tls.fromEnvironment(keys.environment());

      assertThat(trusted(tls.trustManagers())).hasSize(1);
      assertThat(trusted(tls.serviceTrust()))
          .contains(trusted(tls.trustManagers()))
          .contains(trusted(Tls.NONE.trustManagers()));
    }
  }
}
