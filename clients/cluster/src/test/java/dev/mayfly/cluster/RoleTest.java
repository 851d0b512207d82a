package dev.mayfly.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoleTest {
  @ParameterizedTest
  @CsvSource({
    "MAYFLY_CLUSTER_SECRET, scheduler",
    "MAYFLY_GATEWAY_SECRET, gateway scheduler",
    "MAYFLY_PLATFORM_SECRET_KEY, platform host scheduler",
    "MAYFLY_STORAGE_SECRET_KEY, storage host gateway scheduler"
  })
  void aSecretGoesOnlyToTheRolesThatUseIt(String secret, String roles) {
    assertThat(Stream.of(Role.values()).filter(role -> role.needs(secret)).map(Role::toString))
        .containsExactlyInAnyOrder(roles.split(" ", -1));
  }
}
