package io.rejoindb.benchmarks.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.mongodb.MongoClientSettings;
import com.mongodb.MongoException;
import com.mongodb.ReadConcern;
import com.mongodb.ServerAddress;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.rejoindb.benchmarks.peer.RetryingSender.Call;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.load.CommandSender;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.bson.Document;
import org.bson.conversions.Bson;
import org.bson.types.Binary;
import org.jspecify.annotations.Nullable;

/**
 * A client of one MongoDB replica set: retryable writes that a majority has journaled, and
 * linearizable reads.
 */
public final class MongoGroupClient implements GroupClient {
  /**
   * The connections to each member. A pool that can grow turns a short stall into thousands of new
   * connections, from which the primary does not recover (journal/slice.md).
   */
  private static final int POOL_SIZE = 4;

  private final ExecutorService executor = Executors.newFixedThreadPool(POOL_SIZE);
  private final MongoClient client;
  private final MongoCollection<Document> collection;

  /** Connects to {@code members}, with TLS if {@code caFile} is not null. */
  public MongoGroupClient(List<Address> members, @Nullable Path caFile) throws IOException {
    client =
        MongoClients.create(
            createSettings(members, caFile)
                .writeConcern(WriteConcern.MAJORITY.withJournal(true))
                .readConcern(ReadConcern.LINEARIZABLE)
                .retryWrites(true)
                .retryReads(true)
                .timeout(RetryingSender.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .applyToConnectionPoolSettings(pool -> pool.minSize(POOL_SIZE).maxSize(POOL_SIZE))
                .build());
    collection = client.getDatabase("bench").getCollection("values");
  }

  public static MongoClientSettings.Builder createSettings(
      List<Address> members, @Nullable Path caFile) throws IOException {
    List<ServerAddress> hosts =
        members.stream().map(member -> new ServerAddress(member.host(), member.port())).toList();
    MongoClientSettings.Builder settings =
        MongoClientSettings.builder().applyToClusterSettings(cluster -> cluster.hosts(hosts));
    if (caFile != null) {
      SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
      var context = (JdkSslContext) builder.trustManager(caFile.toFile()).build();
      settings.applyToSslSettings(tls -> tls.enabled(true).context(context.context()));
    }
    return settings;
  }

  @Override
  public CommandSender getSender() {
    return new RetryingSender(call -> executor.execute(() -> runAttempt(call)));
  }

  @Override
  public void close() {
    executor.close();
    client.close();
  }

  private void runAttempt(Call call) {
    if (call.isExpired()) {
      call.failAttempt(Outcome.NOT_APPLIED, "no connection became free");
      return;
    }
    Reply reply;
    try {
      reply = executeCall(call);
    } catch (MongoException e) {
      call.failAttempt(Outcome.UNKNOWN, e.getClass().getSimpleName() + " " + e.getCode());
      return;
    }
    call.completeAttempt(reply);
  }

  private Reply executeCall(Call call) {
    Bson filter = Filters.eq(new String(call.getKey(), UTF_8));
    if (call.isWrite()) {
      collection.replaceOne(
          filter, new Document("value", call.getValue()), new ReplaceOptions().upsert(true));
      return Reply.OK;
    }
    Document document = collection.find(filter).first();
    return document == null
        ? Reply.NULL
        : Reply.bulk(document.get("value", Binary.class).getData());
  }
}
