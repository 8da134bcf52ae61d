package io.rejoindb.server.node;

import io.netty.channel.EventLoop;
import io.rejoindb.admin.protocol.ForeignVolume;
import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.LoadedSecrets;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.records.RecordService;
import io.rejoindb.transport.PeerTransport;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A running replica or witness process. The handle outlives restarts of the cores, and exists
 * before the first. Thread-safe; no method blocks.
 */
public interface NodeHandle {
  ClusterConfig getConfig();

  MemberName getName();

  Path getVolumeDirectory();

  /** Returns the advertised host and base port. */
  Address getAddress();

  /** Returns the configured addresses, which the process rereads periodically. */
  AddressBook getAddressBook();

  /** Returns the secrets, which the process rereads periodically. */
  LoadedSecrets getSecrets();

  /** Returns whether clients must authenticate. */
  boolean isAuthenticationRequired();

  /** Returns the event loop of the cores and of all peer connections. */
  EventLoop getEventLoop();

  PeerTransport getConnector();

  NodeState getState();

  @Nullable ForeignVolume findForeignVolume();

  /** Returns whether the core mostly waits for a CPU. */
  boolean isCpuSaturated();

  GroupClock getGroupClock();

  /** Returns the record service, or null in a witness. */
  @Nullable RecordService findRecordService();

  /** Returns the one group of a replica, or all groups of a witness. */
  List<GroupId> getGroups();

  /** Returns the latest view of one of {@link #getGroups}. It costs one volatile read. */
  CoreView getView(GroupId group);

  /**
   * Runs {@code listener} on the event loop after each change of a view. When a view starts or
   * stops serving, the record service has already been told.
   */
  void addViewListener(Consumer<CoreView> listener);

  /**
   * Runs {@code action} on the event loop, as an event of the core of {@code group}, for example
   * {@code Replica::getStatus}. The future fails with {@link CoreUnavailableException} if there is
   * no such core at present.
   */
  <T> CompletableFuture<T> callCore(GroupId group, Function<Replica, T> action);

  /** Makes the process replace its empty data by its set-aside log, and restart its core. */
  void requestLogRestore();

  /** Returns the last events, oldest first. */
  List<LoggedEvent> getRecentEvents();

  /** Returns the present faults that the cores' states do not show. */
  List<ProcessFault> listFaults();
}
