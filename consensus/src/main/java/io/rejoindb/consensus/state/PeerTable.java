package io.rejoindb.consensus.state;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The connected processes of the group with their latest reports, and who is known to be gone. */
public final class PeerTable {
  /** A process with its latest report. */
  public record PeerReport(Peer peer, Report report) {
    public MemberName name() {
      return peer.name();
    }
  }

  private static final class Connection {
    long lastHeardTime;
    long startTime = Timers.MIN_TIME;
    long announcementSequence;
    long answeredProbeNumber;
    @Nullable Report report;

    boolean mayRepresentMember() {
      return report == null || report.representsMember();
    }
  }

  /** How many election timeouts a silent process still counts as reporting. */
  private static final int REPORT_LIFETIME = 8;

  private final Timers timers;
  private final Timing timing;
  private final Map<Peer, Connection> connections = new LinkedHashMap<>();
  private final Map<MemberName, Long> departureTimes = new HashMap<>();

  /** For each name, the report with the latest join position among the disconnected processes. */
  private final Map<MemberName, Report> departedReports = new HashMap<>();

  private final Map<MemberName, Long> stepReportTimes = new HashMap<>();
  private final Map<MemberName, Generation> goneGenerations = new HashMap<>();

  public PeerTable(Timers timers, Timing timing) {
    this.timers = timers;
    this.timing = timing;
  }

  public void addPeer(Peer peer) {
    connections.computeIfAbsent(peer, _ -> new Connection()).lastHeardTime = timers.now();
  }

  public void removePeer(Peer peer) {
    Connection removed = connections.remove(peer);
    if (removed != null && removed.mayRepresentMember()) {
      departureTimes.merge(peer.name(), removed.lastHeardTime, Math::max);
    }
    if (removed != null && removed.report != null) {
      departedReports.merge(
          peer.name(),
          removed.report,
          (earlier, later) ->
              earlier.joinPosition().isAfter(later.joinPosition()) ? earlier : later);
    }
  }

  /** Returns when a process that represents {@code name} was last heard, or 0 if none has been. */
  public long getLastHeardTime(MemberName name) {
    return connections.entrySet().stream()
        .filter(
            entry -> entry.getKey().name().equals(name) && entry.getValue().mayRepresentMember())
        .mapToLong(entry -> entry.getValue().lastHeardTime)
        .reduce(departureTimes.getOrDefault(name, 0L), Math::max);
  }

  public boolean hasHeardAnyPeerSince(long time) {
    return connections.values().stream().anyMatch(connection -> connection.lastHeardTime > time);
  }

  /** Notes a message from {@code peer}, and returns whether it is connected. */
  public boolean recordContact(Peer peer) {
    Connection connection = connections.get(peer);
    if (connection != null) {
      connection.lastHeardTime = timers.now();
    }
    return connection != null;
  }

  /** Stores the announcement, and returns false if a later one has arrived already. */
  public boolean recordAnnouncement(Peer peer, Message.Announcement announcement) {
    Connection connection = connections.get(peer);
    if (connection == null) {
      return false;
    }
    connection.answeredProbeNumber =
        Math.max(connection.answeredProbeNumber, announcement.probeNumber());
    if (announcement.sequence() <= connection.announcementSequence) {
      return false;
    }
    connection.announcementSequence = announcement.sequence();
    connection.report = announcement.report();
    if (connection.report.has(Report.Flag.CLOCK_STEPPED)) {
      stepReportTimes.put(peer.name(), timers.now());
    } else {
      stepReportTimes.remove(peer.name());
    }
    if (connection.startTime == Timers.MIN_TIME) {
      connection.startTime = timers.now() - announcement.uptimeNanos();
    }
    return true;
  }

  public boolean hasAnswered(Peer peer, long probeNumber) {
    Connection connection = connections.get(peer);
    return connection != null && connection.answeredProbeNumber >= probeNumber;
  }

  /** Returns how long {@code peer} has run, or a value above any real one if it has not said. */
  public long getUptime(Peer peer) {
    Connection connection = connections.get(peer);
    return timers.now() - (connection == null ? Timers.MIN_TIME : connection.startTime);
  }

  public Set<Peer> getConnectedPeers() {
    return Collections.unmodifiableSet(connections.keySet());
  }

  public @Nullable Report findReport(Peer peer) {
    Connection connection = connections.get(peer);
    return connection == null ? null : connection.report;
  }

  /** Returns the last report of the process that holds {@code seat}, even if it is disconnected. */
  public Optional<Report> findHolderReport(Seat seat) {
    return Stream.concat(
            connections.values().stream()
                .flatMap(connection -> Stream.ofNullable(connection.report)),
            Stream.ofNullable(departedReports.get(seat.name())))
        .filter(report -> seat.isHeldBy(report.generation()))
        .findFirst();
  }

  /** Returns whether the last report of {@code name}, within the absence timeout, had a step. */
  public boolean hasReportedStep(MemberName name) {
    Long reportTime = stepReportTimes.get(name);
    return reportTime != null && timers.now() - reportTime < timing.absenceTimeout();
  }

  /** Returns the reports of the processes heard from recently, donors included. */
  public List<PeerReport> listRecentReports() {
    long oldestTime = timers.now() - REPORT_LIFETIME * timing.electionTimeout();
    List<PeerReport> reports = new ArrayList<>();
    connections.forEach((peer, connection) -> {
      if (connection.report != null && connection.lastHeardTime > oldestTime) {
        reports.add(new PeerReport(peer, connection.report));
      }
    });
    return reports;
  }

  /** Notes that the process in {@code seat} announced its shutdown or refuses connections. */
  public void markGone(Seat seat) {
    if (seat.generation() != null) {
      goneGenerations.put(seat.name(), seat.generation());
    }
  }

  public void clearGone(Seat seat) {
    goneGenerations.remove(seat.name());
  }

  public boolean isGone(Seat seat) {
    return seat.generation() != null && seat.generation().equals(goneGenerations.get(seat.name()));
  }
}
