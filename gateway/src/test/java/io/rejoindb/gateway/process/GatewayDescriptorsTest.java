package io.rejoindb.gateway.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GatewayDescriptorsTest {
  @ParameterizedTest
  @CsvSource({"256, 16, 4, 40", "1024, 1, 4, 650", "4096, 400, 4, 400", "65536, 400, 32, 30000"})
  void clientsAndConnectionsToAllGroupsFitTheLimit(
      int limit, int groupCount, int threadCount, int minClientCount) {
    GatewayDescriptors descriptors = GatewayDescriptors.divide(limit, 10, groupCount, threadCount);

    assertThat(descriptors.clientCount()).isGreaterThanOrEqualTo(minClientCount);
    assertThat(descriptors.clientCount() + descriptors.optionalLimit())
        .isLessThan(limit - 2 * groupCount * threadCount - 3 * threadCount);
  }
}
