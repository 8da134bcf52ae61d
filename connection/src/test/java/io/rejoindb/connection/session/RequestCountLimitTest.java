package io.rejoindb.connection.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RequestCountLimitTest {
  private static final int CONNECTION_COUNT = 2_400;

  @Test
  void manyPipelinesShareOneTotalAndEachProceeds() {
    RequestCountLimit limit = new RequestCountLimit();
    int totalCount = 0;
    for (int connection = 0; connection < CONNECTION_COUNT; connection++) {
      int requestCount = 0;
      while (requestCount < 300 && limit.hasCapacity(requestCount)) {
        requestCount++;
      }
      var _ = limit.updateReservation(0, requestCount);
      assertThat(requestCount).isGreaterThanOrEqualTo(16);
      totalCount += requestCount;
    }

    assertThat(totalCount).isLessThan(2 * RequestCountLimit.MAX_REQUEST_COUNT + 16 * CONNECTION_COUNT);
  }
}
