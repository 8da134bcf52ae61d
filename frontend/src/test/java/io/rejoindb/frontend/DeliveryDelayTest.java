package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.connection.RespSocket;
import java.io.EOFException;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The fake replica's token window is 6 s. */
class DeliveryDelayTest extends FrontendTestBase {
  @Test
  void refusesOnlyAWriteThatWasInTransitForOverHalfOfTheTokenWindow() throws Exception {
    startLeader();
    RespSocket idleClient = server.connect();
    RespSocket stockClient = server.connect();
    client.call("CLIENT CAPA elapsed-time");
    idleClient.call("CLIENT CAPA elapsed-time");
    stockClient.call("PING");

    Thread.sleep(3_100);

    assertThat(client.call("RJ.ONCE b token INCR b")).startsWith("-NOTAPPLIED").contains("transit");
    assertThatThrownBy(client::receive).isInstanceOf(EOFException.class);
    assertThat(idleClient.callAll("RJ.ELAPSED 600000", "INCR b")).containsExactly("OK", "1");
    assertThat(stockClient.call("INCR b")).isEqualTo("2");
  }

  @Test
  void rejectsAnInvalidElapsedTime() throws IOException {
    startLeader();

    assertThat(client.callAll("RJ.ELAPSED -1", "RJ.ELAPSED soon"))
        .allMatch(reply -> reply.startsWith("-ERR expected RJ.ELAPSED"));
  }
}
