package io.rejoindb.benchmarks;

import io.rejoindb.benchmarks.peer.MongoCluster;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.bson.Document;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs {@code replSetInitiate}, for which MongoDB's server package has no program. */
@Command(
    name = "init-mongodb",
    description = "Create the replica set group-ID from running servers.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class InitMongoCommand implements Callable<Integer> {
  @Mixin SiteOptions site;

  @Parameters(paramLabel = "ID", description = "The group.")
  int group;

  @Option(
      names = "--first-member",
      paramLabel = "INDEX",
      description = "The member that initiates the set, and so usually becomes its primary.")
  int firstMemberIndex;

  @Option(names = "--settings", paramLabel = "JSON", description = "The replica set's settings.")
  String settings = "{}";

  @Override
  public Integer call() throws IOException {
    List<Address> addresses = new ArrayList<>(site.listAddresses(new GroupId(group)));
    Collections.rotate(addresses, -firstMemberIndex);
    MongoCluster.initiateReplicaSet(group, addresses, site.findCaFile(), Document.parse(settings));
    return 0;
  }
}
