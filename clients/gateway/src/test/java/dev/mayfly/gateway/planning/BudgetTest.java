package dev.mayfly.gateway.planning;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BudgetTest {
  @Test
  void aPageThatIsLargerThanAUsersShareWaitsOnlyForTheirOthers() {
    Budget budget = new Budget(800);
    assertThat(budget.tryTake("ana", 10)).isTrue();
    assertThat(budget.tryTake("ana", 101)).isFalse();

    budget.giveBack("ana", 10);

    assertThat(budget.tryTake("ana", 101)).isTrue();
    assertThat(budget.tryTake("ana", 1)).isFalse();
  }
}
