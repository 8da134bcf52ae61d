package io.rejoindb.benchmarks.ycsb;

import io.rejoindb.client.ClientBuilder;
import io.rejoindb.client.Commands;
import io.rejoindb.client.Range;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.RejoinException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import site.ycsb.ByteArrayByteIterator;
import site.ycsb.ByteIterator;
import site.ycsb.DB;
import site.ycsb.DBException;
import site.ycsb.Status;

/**
 * The YCSB binding. A record is a hash, and writes are exactly-once.
 *
 * <p>Keys are ordered only within a partition. Records are therefore hashed to {@code
 * rejoindb.partitions} partitions, and a scan returns the records that follow its start key in that
 * key's partition.
 *
 * <p>The other properties are {@code rejoindb.seeds} (required; {@code HOST:PORT}, separated by
 * commas), {@code rejoindb.user}, {@code rejoindb.password} and {@code rejoindb.cafile}.
 */
@SuppressWarnings("NullAway.Init") // YCSB calls init() first.
public final class RejoinDbBinding extends DB {
  private static final String DEFAULT_PARTITION_COUNT = "64";

  /** YCSB has one instance per thread; they share a client, which pipelines their requests. */
  private static @Nullable RejoinClient sharedClient;

  private static int instanceCount;

  private RejoinClient client;
  private int partitionCount;

  @Override
  public void init() throws DBException {
    Properties properties = getProperties();
    try {
      partitionCount =
          Integer.parseInt(properties.getProperty("rejoindb.partitions", DEFAULT_PARTITION_COUNT));
      if (partitionCount < 1) {
        throw new DBException("rejoindb.partitions must be positive, but is " + partitionCount);
      }
      client = acquireClient(properties);
    } catch (IllegalArgumentException e) {
      throw new DBException("invalid rejoindb.* property: " + e.getMessage(), e);
    }
  }

  @Override
  public void cleanup() {
    releaseClient();
  }

  @Override
  public Status read(
      String table, String key, @Nullable Set<String> fields, Map<String, ByteIterator> result) {
    return convertFailure(() -> {
      Map<String, byte[]> stored = client.execute(Commands.getFields(createKey(table, key)));
      result.putAll(selectFields(stored, fields));
      return stored.isEmpty() ? Status.NOT_FOUND : Status.OK;
    });
  }

  @Override
  @SuppressWarnings("NonApiType") // The signature is YCSB's.
  public Status scan(
      String table,
      String startKey,
      int recordCount,
      @Nullable Set<String> fields,
      Vector<HashMap<String, ByteIterator>> result) {
    String prefix = createPrefix(table, startKey);
    // AFTER is exclusive. This sorts before the start key's record, and after every smaller one.
    Range range = Range.ofPrefix(prefix).after(prefix + startKey).limit(recordCount);
    return convertFailure(() -> {
      client
          .streamRange(range)
          .limit(recordCount)
          .forEach(record -> result.add(selectFields(record.asHash().fields(), fields)));
      return Status.OK;
    });
  }

  @Override
  public Status update(String table, String key, Map<String, ByteIterator> values) {
    Map<String, byte[]> fields = new HashMap<>();
    values.forEach((field, value) -> fields.put(field, value.toArray()));
    return convertFailure(() -> {
      client.execute(Commands.setFields(createKey(table, key), fields));
      return Status.OK;
    });
  }

  @Override
  public Status insert(String table, String key, Map<String, ByteIterator> values) {
    return update(table, key, values);
  }

  @Override
  public Status delete(String table, String key) {
    return convertFailure(() ->
        client.execute(Commands.delete(createKey(table, key))) ? Status.OK : Status.NOT_FOUND);
  }

  private String createPrefix(String table, String key) {
    return "{" + table + ":" + Math.floorMod(key.hashCode(), partitionCount) + "}";
  }

  /** The terminator sorts before every character of a YCSB key, so it preserves their order. */
  private String createKey(String table, String key) {
    return createPrefix(table, key) + key + "!";
  }

  @SuppressWarnings("NonApiType") // The result of scan() needs this type.
  private static HashMap<String, ByteIterator> selectFields(
      Map<String, byte[]> stored, @Nullable Set<String> fields) {
    HashMap<String, ByteIterator> selected = new HashMap<>();
    stored.forEach((field, value) -> {
      if (fields == null || fields.contains(field)) {
        selected.put(field, new ByteArrayByteIterator(value));
      }
    });
    return selected;
  }

  private static Status convertFailure(Supplier<Status> operation) {
    try {
      return operation.get();
    } catch (RejoinException e) {
      System.err.println(e.getMessage());
      return Status.ERROR;
    }
  }

  private static synchronized RejoinClient acquireClient(Properties properties) throws DBException {
    if (sharedClient == null) {
      sharedClient = createClient(properties);
    }
    instanceCount++;
    return sharedClient;
  }

  private static synchronized void releaseClient() {
    if (--instanceCount == 0 && sharedClient != null) {
      sharedClient.close();
      sharedClient = null;
    }
  }

  private static RejoinClient createClient(Properties properties) throws DBException {
    String seeds = properties.getProperty("rejoindb.seeds");
    if (seeds == null) {
      throw new DBException("the property rejoindb.seeds is required");
    }
    ClientBuilder builder = RejoinClient.builder().seeds(seeds.strip().split("\\s*,\\s*", -1));
    String password = properties.getProperty("rejoindb.password");
    if (password != null) {
      builder.credential(properties.getProperty("rejoindb.user", "application"), password);
    }
    String caFile = properties.getProperty("rejoindb.cafile");
    if (caFile != null) {
      builder.tls(Path.of(caFile));
    }
    return builder.build();
  }
}
