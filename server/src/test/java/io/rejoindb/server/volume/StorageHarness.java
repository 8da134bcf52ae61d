package io.rejoindb.server.volume;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.local.LocalAddress;
import io.netty.channel.local.LocalChannel;
import io.netty.channel.local.LocalIoHandler;
import io.netty.channel.local.LocalServerChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.log.LogOptions;
import io.rejoindb.store.rocks.RocksStoreFactory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A threaded storage on a real volume. The test's thread plays the core's thread. */
final class StorageHarness implements StorageListener, Closeable {
  static final History HISTORY = History.createInitial(new HistoryId(new UUID(2, 2)));
  private static final int BLOCK = LocalDisk.BLOCK_SIZE;
  private static final StorageOptions OPTIONS =
      new StorageOptions(new LogOptions(BLOCK, 8 * BLOCK, 8 * BLOCK, BLOCK), 0, 0, 0, 0, BLOCK);

  final Peer peer;
  final FaultyDisk disk;
  final Volume volume;
  final ThreadedReplicaStorage storage;
  final List<Object> notifications = new ArrayList<>();
  private final LocalDisk localDisk;
  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();

  /** Receives the callbacks that need not wake the core. A test may set a queue of its own. */
  volatile BlockingQueue<Runnable> lazyEvents = events;

  private final EventLoopGroup network =
      new MultiThreadIoEventLoopGroup(1, LocalIoHandler.newFactory());

  StorageHarness(Path parent, String name) throws IOException {
    this(parent, name, 0);
  }

  StorageHarness(Path parent, String name, long retainedBytes) throws IOException {
    peer = new Peer(new MemberName(name), new ProcessId(UUID.randomUUID()));
    localDisk = LocalDisk.lock(Files.createDirectories(parent.resolve(name)));
    disk = new FaultyDisk(localDisk);
    VolumeOwner owner = new VolumeOwner(new ClusterId(new UUID(1, 1)), new GroupId(0), peer.name());
    volume =
        Volume.open(
            disk,
            owner,
            disk.adaptStores(RocksStoreFactory.createOffline()),
            OPTIONS.withRetentionOfAtLeast(retainedBytes),
            new Random());
    volume.saveState(volume.getState().withHistory(HISTORY));
    storage =
        new ThreadedReplicaStorage(
            volume, new QueueExecutor(), (source, _) -> connect(source), this);
    new ServerBootstrap()
        .group(network)
        .channel(LocalServerChannel.class)
        .childHandler(createInitializer(storage.getImageServer()::accept))
        .bind(new LocalAddress(peer.toString()))
        .syncUninterruptibly();
  }

  static List<LogEntry> createEntries(long term, long first, long last) {
    return LongStream.rangeClosed(first, last)
        .<LogEntry>mapToObj(index ->
            new DataEntry(new LogPosition(new Term(term), new LogIndex(index)), new byte[0]))
        .toList();
  }

  /** Runs callbacks until {@code condition} holds. */
  void runUntil(BooleanSupplier condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      Runnable event = events.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      assertThat(event).as("a callback; notifications: %s", notifications).isNotNull();
      event.run();
    }
  }

  /** Starts an operation, and returns what it passes to its callback. */
  <T> T await(Consumer<Consumer<T>> operation) throws InterruptedException {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    runUntil(() -> !results.isEmpty());
    return results.getFirst();
  }

  void awaitDone(Consumer<Runnable> operation) throws InterruptedException {
    await(result -> operation.accept(() -> result.accept(true)));
  }

  void commitEntries(List<LogEntry> entries) throws InterruptedException {
    awaitDone(done -> storage.appendEntries(entries, done));
    awaitDone(done -> storage.applyEntries(entries, done));
  }

  List<LogEntry> readFrom(long firstIndex) throws InterruptedException {
    return await(result ->
        storage.readEntries(new LogIndex(firstIndex), new LogIndex(1 << 20), 1 << 20, result));
  }

  @Override
  public void onLogCompacted(LogPosition base) {
    notifications.add(base);
  }

  @Override
  public void onDiskFullChanged(@Nullable String reason) {
    notifications.add(reason != null);
  }

  @Override
  public void onCorruption(CorruptDataException corruption) {
    events.add(() -> notifications.add(corruption));
  }

  @Override
  public void onFailure(Throwable failure) {
    events.add(() -> notifications.add(failure));
  }

  @Override
  public void close() throws IOException {
    storage.close();
    localDisk.close();
    network.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    for (Runnable event = events.poll(); event != null; event = events.poll()) {
      event.run();
    }
  }

  CompletableFuture<Channel> connect(Peer source) {
    CompletableFuture<Channel> result = new CompletableFuture<>();
    var connecting =
        new Bootstrap()
            .group(network)
            .channel(LocalChannel.class)
            .handler(createInitializer(_ -> {}))
            .connect(new LocalAddress(source.toString()));
    connecting.addListener(_ -> {
      if (connecting.isSuccess()) {
        result.complete(connecting.channel());
      } else {
        result.completeExceptionally(connecting.cause());
      }
    });
    return result;
  }

  private static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel
            .pipeline()
            .addLast(
                new LengthFieldBasedFrameDecoder(1 << 20, 0, 4, 0, 4), new LengthFieldPrepender(4));
        initializer.accept(channel);
      }
    };
  }

  private final class QueueExecutor implements CoreExecutor {
    @Override
    public void execute(Runnable callback) {
      events.add(callback);
    }

    @Override
    public void executeLazily(Runnable callback) {
      lazyEvents.add(callback);
    }
  }
}
