package dev.mayfly.scheduler.server.chores;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.mayfly.protocol.ManifestKey;
import dev.mayfly.scheduler.core.Event;
import dev.mayfly.storage.ObjectInfo;
import dev.mayfly.storage.ObjectStore;
import dev.mayfly.storage.ReadDeniedException;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

class OutputSurveyTest {
  @Test
  void aDenialIsPassedOverOnlyAtAPathThatTheLogDoesNotKnow() throws IOException {
    var listed = new ObjectInfo(new ManifestKey("archive", 1, "c0ffee").toString(), 9, "etag");
    ObjectStore unreadable =
        (ObjectStore)
            Proxy.newProxyInstance(
                ObjectStore.class.getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                (_, method, _) -> {
                  if (method.getName().equals("list")) {
                    return List.of(listed);
                  }
                  throw new ReadDeniedException("denied");
                });
    OutputSurvey survey = new OutputSurvey(unreadable);

    assertThat(survey.surveyIfAllowed("archive"))
        .isEqualTo(new Event.Surveyed(List.of(), List.of()));
    assertThatThrownBy(() -> survey.survey("archive", List.of()))
        .isInstanceOf(ReadDeniedException.class);
  }
}
