package io.rejoindb.cli.operations;

import io.rejoindb.admin.dashboard.DashboardServer;
import io.rejoindb.cli.options.ClusterOptions;
import io.rejoindb.consensus.model.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code rejoindb dashboard}. */
@Command(
    name = "dashboard",
    description = "Serve a read-only web page that shows every group, problems first.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class DashboardCommand implements Callable<Integer> {
  @Mixin ClusterOptions cluster;
  @Spec CommandSpec spec;

  @Option(
      names = "--listen",
      defaultValue = "127.0.0.1:8700",
      paramLabel = "HOST:PORT",
      description =
          "Where to listen (default: ${DEFAULT-VALUE}). Beyond loopback the page asks for a user and password of the cluster.")
  Address listenAddress;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var socketAddress =
        new InetSocketAddress(InetAddress.getByName(listenAddress.host()), listenAddress.port());
    try (DashboardServer server = new DashboardServer(cluster.openClient(), socketAddress)) {
      Address address = new Address(listenAddress.host(), server.getPort());
      spec.commandLine().getOut().println("Dashboard at http://" + address + "/ (Ctrl-C stops it)");
      Thread.currentThread().join();
    }
    return 0;
  }
}
