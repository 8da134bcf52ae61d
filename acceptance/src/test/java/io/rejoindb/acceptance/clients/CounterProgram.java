package io.rejoindb.acceptance.clients;

import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import java.io.IOException;
import java.security.Security;
import java.util.Arrays;
import java.util.List;

/** The program of each Java {@link ClientLibrary}. Its arguments are the library and the seeds. */
final class CounterProgram {
  private CounterProgram() {}

  public static void main(String[] arguments) throws Exception {
    ClientLibrary library = ClientLibrary.valueOf(arguments[0]);
    if (library != ClientLibrary.REJOINDB) {
      Security.setProperty("networkaddress.cache.ttl", "1");
      Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }
    List<Address> seeds = Arrays.stream(arguments).skip(1).map(Ports::parseAddress).toList();
    try (CounterClient client = connectClient(library, seeds)) {
      for (String line; (line = IO.readln()) != null; ) {
        try {
          IO.println(client.increment().incrementCounter(line.substring("INCR ".length())));
        } catch (IOException | RuntimeException failure) {
          IO.println(failure.toString().replace('\n', ' '));
        }
      }
    }
  }

  private static CounterClient connectClient(ClientLibrary library, List<Address> seeds) {
    return switch (library) {
      case REJOINDB -> RecoveringClients.connectJavaClient(seeds);
      case JEDIS -> RecoveringClients.connectJedis(seeds);
      case JEDIS_WITH_TOPOLOGY_REFRESH -> RecoveringClients.connectRefreshingJedis(seeds);
      case LETTUCE -> RecoveringClients.connectLettuce(seeds);
      case SPRING_DATA_REDIS -> RecoveringClients.connectSpring(seeds);
      default -> throw new IllegalArgumentException(library + " is not a Java library");
    };
  }
}
