package io.rejoindb.benchmarks.peer;

import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.load.CommandSender;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.bson.BsonTimestamp;
import org.bson.Document;
import org.jspecify.annotations.Nullable;

/** A MongoDB replica set. */
public final class MongoCluster extends PeerCluster {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

  private final List<Address> addresses = MEMBERS.stream().map(this::getAddress).toList();
  private final MongoGroupClient client;

  /** Starts nothing. {@code program} takes the arguments of {@code rejoindb replica}. */
  public MongoCluster(Path program, Path directory, int connectionCount) throws IOException {
    super(program, directory);
    client = new MongoGroupClient(addresses, null, connectionCount);
  }

  /** Creates a replica set from running servers. The first usually becomes its primary. */
  public static void initiateReplicaSet(
      int group, List<Address> addresses, @Nullable Path caFile, Document settings)
      throws IOException {
    List<Document> members = new ArrayList<>();
    for (Address address : addresses) {
      runCommand(address, caFile, START_TIMEOUT, new Document("ping", 1));
      members.add(new Document("_id", members.size()).append("host", address.toString()));
    }
    Document config =
        new Document("_id", "group-" + group)
            .append("members", members)
            .append("settings", settings);
    runCommand(
        addresses.getFirst(), caFile, START_TIMEOUT, new Document("replSetInitiate", config));
  }

  @Override
  public CommandSender getSender() {
    return client.getSender();
  }

  @Override
  public void close() throws IOException {
    client.close();
    super.close();
  }

  @Override
  protected void initializeGroup() throws IOException {
    initiateReplicaSet(0, addresses, null, new Document("chainingAllowed", false));
  }

  @Override
  protected List<String> createArguments(MemberName member, Path volume) {
    return List.of(
        "replica", "--volume", volume.toString(), "--listen", getAddress(member).toString());
  }

  @Override
  protected Optional<MemberStatus> queryStatus(MemberName member) {
    try {
      Document status =
          runCommand(getAddress(member), null, Duration.ofSeconds(1), new Document("hello", 1));
      return Optional.ofNullable(status.getEmbedded(List.of("lastWrite", "opTime"), Document.class))
          .map(position ->
              new MemberStatus(
                  status.getBoolean("isWritablePrimary"),
                  position.getLong("t"),
                  position.get("ts", BsonTimestamp.class).getValue()));
    } catch (MongoException | IOException _) {
      return Optional.empty();
    }
  }

  private static Document runCommand(
      Address address, @Nullable Path caFile, Duration connectTimeout, Document command)
      throws IOException {
    try (MongoClient client =
        MongoClients.create(
            MongoGroupClient.createSettings(List.of(address), caFile)
                .applyToClusterSettings(cluster ->
                    cluster.serverSelectionTimeout(
                        connectTimeout.toMillis(), TimeUnit.MILLISECONDS))
                .build())) {
      return client.getDatabase("admin").runCommand(command);
    }
  }
}
