package io.rejoindb.server.standby;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.Term;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CoreWarmUpTest {
  @Test
  void commitsUnderThreeLeaders() {
    CoreWarmUp warmUp = new CoreWarmUp();
    Set<Term> terms = new HashSet<>();
    while (warmUp.runStep()) {
      terms.add(warmUp.getCommitPosition().term());
    }

    assertThat(terms).filteredOn(term -> term.isAfter(Term.ZERO)).hasSize(3);
    assertThat(warmUp.getCommitPosition().index().value()).isGreaterThan(500);
  }
}
