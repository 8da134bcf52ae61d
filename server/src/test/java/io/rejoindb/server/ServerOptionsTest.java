package io.rejoindb.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerOptionsTest {
  @Test
  void parsesOptionsInAnyOrder() {
    String commandLine = "witness --volume v --listen Host:7000 --name T-Witness-0 --config c.toml";

    assertThat(ServerOptions.parse(commandLine.split(" ", -1)))
        .contains(
            new ServerOptions(
                MemberKind.WITNESS,
                Path.of("c.toml"),
                new MemberName("t-witness-0"),
                Path.of("v"),
                new Address("host", 7000),
                null,
                null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "status --config c --name n --volume v",
        "replica --help",
        "replica --config c --name n",
        "replica --config c --name n --volume --help",
        "replica --config c --name n --volume v --name m",
        "replica --config c --name n --volume v --listen host",
        "replica --config c --name n --volume v --unknown x"
      })
  void leavesEverythingElseToTheFullParser(String commandLine) {
    assertThat(ServerOptions.parse(commandLine.split(" ", -1))).isEmpty();
  }
}
