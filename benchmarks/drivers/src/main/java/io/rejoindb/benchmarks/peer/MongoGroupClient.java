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
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.bson.Document;
import org.bson.conversions.Bson;
import org.jspecify.annotations.Nullable;

/**
 * A client of one MongoDB replica set: retryable writes that a majority has journaled, and
 * linearizable reads.
 */
public final class MongoGroupClient implements GroupClient {
  private static final int MAX_INSERT_BATCH_SIZE = 256;

  private final ExecutorService executor;

  /** Partitions are created in batches, which makes a preload several times faster. */
  private final ExecutorService insertExecutor = Executors.newFixedThreadPool(4);

  private final BlockingQueue<Call> pendingInserts = new LinkedBlockingQueue<>();
  private final MongoClient client;
  private final MongoCollection<Document> collection;

  /**
   * Connects to {@code members}, with TLS if {@code caFile} is not null. The number of connections
   * to each is fixed: a pool that can grow turns a short stall into thousands of new connections,
   * from which the primary does not recover (journal/slice.md).
   */
  public MongoGroupClient(List<Address> members, @Nullable Path caFile, int connectionCount)
      throws IOException {
    executor = Executors.newFixedThreadPool(connectionCount);
    client =
        MongoClients.create(
            createSettings(members, caFile)
                .writeConcern(WriteConcern.MAJORITY.withJournal(true))
                .readConcern(ReadConcern.LINEARIZABLE)
                .retryWrites(true)
                .retryReads(true)
                .timeout(RetryingSender.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .applyToConnectionPoolSettings(
                    pool -> pool.minSize(connectionCount).maxSize(connectionCount))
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
    return new RetryingSender(call -> {
      if (MongoOrders.isCreation(call.getCommand())) {
        pendingInserts.add(call);
        insertExecutor.execute(this::insertBatch);
      } else {
        executor.execute(() -> runAttempt(List.of(call), () -> List.of(executeCall(call))));
      }
    });
  }

  @Override
  public void close() {
    executor.close();
    insertExecutor.close();
    client.close();
  }

  private void insertBatch() {
    List<Call> calls = new ArrayList<>();
    if (pendingInserts.drainTo(calls, MAX_INSERT_BATCH_SIZE) > 0) {
      List<byte[][]> commands = calls.stream().map(Call::getCommand).toList();
      runAttempt(calls, () -> new MongoOrders(collection).createPartitions(commands));
    }
  }

  private static void runAttempt(List<Call> calls, Supplier<List<Reply>> request) {
    if (calls.getFirst().isExpired()) {
      calls.forEach(call -> call.failAttempt(Outcome.NOT_APPLIED, "no connection became free"));
      return;
    }
    Iterator<Reply> replies;
    try {
      replies = request.get().iterator();
    } catch (MongoException e) {
      calls.forEach(call ->
          call.failAttempt(Outcome.UNKNOWN, e.getClass().getSimpleName() + " " + e.getCode()));
      return;
    }
    calls.forEach(call -> call.completeAttempt(replies.next()));
  }

  private Reply executeCall(Call call) {
    byte[][] words = call.getCommand();
    var orders = new MongoOrders(collection);
    return switch (MongoOrders.decodeText(words[0])) {
      case "RJ.TXN" -> orders.updatePartition(words);
      case "RJ.GET" -> orders.readHeader(words);
      case "RJ.RANGE" -> orders.readPage(words);
      default -> executeKeyValueCall(call);
    };
  }

  private Reply executeKeyValueCall(Call call) {
    Bson filter = Filters.eq(new String(call.getKey(), UTF_8));
    if (call.isWrite()) {
      collection.replaceOne(
          filter, new Document("value", call.getValue()), new ReplaceOptions().upsert(true));
      return Reply.OK;
    }
    Document document = collection.find(filter).first();
    return document == null ? Reply.NULL : MongoOrders.encodeValue(document, "value");
  }
}
