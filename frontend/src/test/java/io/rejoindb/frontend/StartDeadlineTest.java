package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class StartDeadlineTest extends FrontendTestBase {
  private static final String REFUSAL =
      "-" + ((Reply.SimpleError) OverloadErrors.MISSED_DEADLINE).message();

  /** The first report shows that the second has been in transit for at least 1,000 s. */
  @Test
  void requestThatArrivesAfterItsDeadlineDoesNotStart() throws IOException {
    startLeader();
    client.call("CLIENT CAPA independent-writes");
    assertThat(client.callAll("RJ.DEADLINE 1000000 2000000", "INCR b")).containsExactly("OK", "1");

    client.call("RJ.DEADLINE 0 10000");
    for (String command :
        new String[] {
          "GET b",
          "INCR b",
          "RJ.ONCE b token INCR b",
          "RJ.BATCH b DO 2 INCR b",
          "EVAL_RO return(1) 1 b",
          "SET b " + "x".repeat(1 << 20)
        }) {
      assertThat(client.call(command)).isEqualTo(REFUSAL);
    }

    assertThat(client.callAll("RJ.DEADLINE 1000000 2000000", "RJ.ONCE b token INCR b"))
        .containsExactly("OK", "2");
  }

  @Test
  void requestThatIsHeldBeyondItsDeadlineDoesNotStart() throws Exception {
    startFollower();
    client.send("RJ.DEADLINE 0 1", "INCR b");
    assertThat(client.receive()).isEqualTo("OK");
    Thread.sleep(5);

    server.replica.startServing();

    assertThat(client.receive()).isEqualTo(REFUSAL);
  }
}
