package dev.mayfly.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ActivityTest {
  @Test
  @Timeout(60)
  void aLargeWriteWaitsForStorageOnlyWhileNoByteLeaves() throws InterruptedException {
    Activity activity = new Activity(new StorageDelay(0, 0, 0, 0));
    activity.sends("large");
    while (activity.stalledKey(100) == null) {
      Thread.sleep(100);
    }
    assertThat(activity.stalledKey(100)).isEqualTo("large");
    assertThat(activity.stalledKey(101)).isNull();
  }
}
