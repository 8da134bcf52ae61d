package io.rejoindb.benchmarks.jraft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.remoting.rpc.RpcServer;
import com.alipay.sofa.jraft.JRaftUtils;
import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.RaftGroupService;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.ReadOnlyOption;
import com.alipay.sofa.jraft.rpc.RaftRpcServerFactory;
import com.alipay.sofa.jraft.rpc.impl.BoltRpcServer;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.RpcFactoryHelper;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.CompressionType;
import org.rocksdb.RocksDB;

/** One member of a SOFAJRaft group, with a synchronous log and ReadIndex reads. */
public final class JraftServer {
  private static final byte[] NO_CONTEXT = {};
  private static final int MAX_APPEND_BUFFER_BYTES = 4 << 20;

  private final MapStateMachine stateMachine = new MapStateMachine();
  private final Node node;

  private JraftServer(PeerId self, String members, Path volume, int applyBatch) {
    var options = new NodeOptions();
    options.setFsm(stateMachine);
    options.setInitialConf(JRaftUtils.getConfiguration(members));
    options.setLogUri(volume.resolve("log").toString());
    options.setRaftMetaUri(volume.resolve("meta").toString());
    options.getRaftOptions().setSync(true);
    options.getRaftOptions().setReadOnlyOptions(ReadOnlyOption.ReadOnlySafe);
    options.getRaftOptions().setApplyBatch(applyBatch);
    options.getRaftOptions().setOpenStatistics(false);
    options.getRaftOptions().setMaxAppendBufferSize(MAX_APPEND_BUFFER_BYTES);
    RocksDB.loadLibrary();
    // The values are incompressible, and the log is never truncated.
    StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
        RocksDBLogStorage.class,
        StorageOptionsFactory.getDefaultRocksDBColumnFamilyOptions()
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setDisableAutoCompactions(true));
    RpcFactoryHelper.rpcFactory().ensurePipeline();
    // The library's own factory would listen on every interface.
    var rpcServer = new BoltRpcServer(new RpcServer(self.getIp(), self.getPort(), true));
    RaftRpcServerFactory.addRaftRequestProcessors(rpcServer);
    node = new RaftGroupService("bench", self, options, rpcServer).start();
  }

  /** Arguments: CLIENT_PORT PEER_ADDRESS ALL_PEER_ADDRESSES VOLUME APPLY_BATCH. */
  public static void main(String[] arguments) throws IOException {
    var server =
        new JraftServer(
            JRaftUtils.getPeerId(arguments[1]),
            arguments[2],
            Files.createDirectories(Path.of(arguments[3])),
            Integer.parseInt(arguments[4]));
    try (var listener =
        new ServerSocket(Integer.parseInt(arguments[0]), 0, InetAddress.getLoopbackAddress())) {
      while (true) {
        var client = new FrameSocket(listener.accept());
        client.start(request -> server.handleRequest(client, request), () -> {});
      }
    }
  }

  private void handleRequest(FrameSocket client, Frame request) {
    int id = request.id();
    long leaderTerm = stateMachine.getLeaderTerm();
    if (request.type() == Frame.Type.STATUS) {
      String status = leaderTerm + " " + node.getLastAppliedLogIndex();
      client.sendFrame(Frame.create(id, Frame.Type.OK).withValue(status.getBytes(UTF_8)));
    } else if (leaderTerm == 0) {
      client.sendFrame(Frame.create(id, Frame.Type.NOT_APPLIED));
    } else if (request.type() == Frame.Type.PUT) {
      node.apply(
          new Task(
              MapStateMachine.encodePut(request.key(), request.value()),
              status ->
                  client.sendFrame(
                      Frame.create(
                          id, status.isOk() ? Frame.Type.OK : Frame.Type.UNKNOWN_OUTCOME))));
    } else {
      node.readIndex(
          NO_CONTEXT,
          new ReadIndexClosure() {
            @Override
            public void run(Status status, long index, byte[] context) {
              client.sendFrame(
                  status.isOk() ? readValue(request) : Frame.create(id, Frame.Type.NOT_APPLIED));
            }
          });
    }
  }

  private Frame readValue(Frame request) {
    byte[] value = stateMachine.getValue(request.key());
    return value == null
        ? Frame.create(request.id(), Frame.Type.NOT_FOUND)
        : Frame.create(request.id(), Frame.Type.OK).withValue(value);
  }
}
