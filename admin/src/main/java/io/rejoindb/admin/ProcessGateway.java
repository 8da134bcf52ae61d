package io.rejoindb.admin;

import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.DigestReport;
import io.rejoindb.admin.protocol.RecentEvents;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RequestResult;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reaches the processes of one cluster. Implementations are thread-safe. */
public interface ProcessGateway {
  /** Returns the configured address of every name that has one, as of now. */
  Map<MemberName, Address> readAddresses();

  /** Returns the configured address of {@code name}, which a template gives for any name. */
  Optional<Address> findAddress(MemberName name);

  /** Returns whether the address file lists {@code name}. */
  default boolean isListed(MemberName name) {
    return readAddresses().containsKey(name);
  }

  /** Asks for a process's status. A failure is part of the result. */
  Observation observe(MemberName name, Address address);

  /** Returns a process's recent events, or none if it does not answer. */
  List<RecentEvents.Event> fetchEvents(MemberName name, Address address);

  /** Returns a replica's statistics per slot, if it answers. */
  Optional<SlotUsageReport> fetchSlotUsage(MemberName name, Address address, boolean includesSizes);

  /** Sends {@code action} to a process's core for {@code group}. A failure is a rejection. */
  RequestResult send(MemberName name, Address address, GroupId group, AdminAction action);

  /**
   * Asks a replica for its digest at the marker at {@code index}; if that is null, asks the leader
   * to append a marker. A failure is part of the result.
   */
  DigestReport requestDigest(MemberName name, Address address, @Nullable LogIndex index);

  /** Throws {@link AdminException} if the process answers, and rejects that password. */
  default void checkAdministratorPassword(MemberName name, Address address) {}
}
