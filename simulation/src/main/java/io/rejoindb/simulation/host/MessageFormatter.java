package io.rejoindb.simulation.host;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;

/** Writes a message as one short line of the trace. */
final class MessageFormatter {
  private MessageFormatter() {}

  static String format(Cluster cluster, Peer recipient, Envelope envelope) {
    CoreHost core = cluster.findCore(recipient);
    return "-> %s term=%s %s"
        .formatted(
            core == null ? recipient : core, envelope.term(), formatBody(envelope.message()));
  }

  private static String formatBody(Message message) {
    return switch (message) {
      case Message.Append append ->
          "Append previous=%s entries=%s commit=%s round=%d"
              .formatted(
                  append.previous(),
                  append.entries().stream().map(LogEntry::position).toList(),
                  append.commitIndex(),
                  append.readRound());
      case Message.Announcement announcement ->
          "Announcement probe=" + announcement.probeNumber() + formatReport(announcement.report());
      case Message.Promise promise -> "Promise" + formatReport(promise.report());
      default -> message.toString();
    };
  }

  private static String formatReport(Report report) {
    return " generations=%s last=%s admitted=%s leader=%s %s"
        .formatted(
            report.generations(),
            report.lastPosition(),
            report.admission(),
            report.leader(),
            report.flags());
  }
}
