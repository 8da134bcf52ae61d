package io.rejoindb.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingRequestsTest {
  @Test
  void givesEveryRequestExactlyOneOutcomeWhenTheCoreIsDropped() {
    List<String> outcomes = new ArrayList<>();
    PendingRequests requests = new PendingRequests();
    ProposalCallback committed = requests.trackProposal(new Recorder("first", outcomes));
    ProposalCallback pending = requests.trackProposal(new Recorder("second", outcomes));
    ReadCallback read = requests.trackRead(new Recorder("read", outcomes));

    committed.onCommitted(LogPosition.ZERO);
    requests.abandonAll();
    pending.onNotApplied();
    read.onConfirmed(LogIndex.ZERO);

    assertThat(outcomes).containsExactly("first committed", "second unknown", "read rejected");
  }

  private record Recorder(String name, List<String> outcomes)
      implements ProposalCallback, ReadCallback {
    @Override
    public void onCommitted(LogPosition position) {
      outcomes.add(name + " committed");
    }

    @Override
    public void onNotApplied() {
      outcomes.add(name + " not applied");
    }

    @Override
    public void onOutcomeUnknown() {
      outcomes.add(name + " unknown");
    }

    @Override
    public void onConfirmed(LogIndex readIndex) {
      outcomes.add(name + " confirmed");
    }

    @Override
    public void onRejected() {
      outcomes.add(name + " rejected");
    }
  }
}
