package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProgressPushTest extends FrontendTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"EVAL", "EVAL_RO"})
  void slowRequestIsReportedAndTheSlowOneBehindItIsRefused(String name) throws IOException {
    startLeader();
    client.call("CLIENT CAPA progress-push independent-writes");
    String slowCommand = name + " for\ti=1,12e6\tdo\tend\treturn(7) 1 b";

    client.send(slowCommand, slowCommand, "EXISTS b");

    List<String> messages = new ArrayList<>();
    while (!messages.contains("0")) {
      messages.add(client.receive());
    }
    assertThat(messages.stream().distinct())
        .containsExactly(
            "[serving]",
            "[running]",
            "7",
            "-NOTAPPLIED the request is behind a slow one; send it on another connection",
            "0");
  }
}
