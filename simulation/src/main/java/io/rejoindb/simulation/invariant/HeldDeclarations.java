package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.PassObserver;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The loss declarations that each core is entitled to hold: those that the operator gave it, until
 * it hears the member, admitted or on the declared volume, or promises to a coordinator without
 * one. Messages decide that, not the core's own table, so a core that keeps a declaration too long
 * is not excused.
 */
final class HeldDeclarations implements PassObserver {
  private record Declaration(Peer holder, MemberName name) {}

  private final Set<Declaration> declarations = new HashSet<>();

  private final Map<MemberName, GenerationId> declaredGenerations = new HashMap<>();

  void recordDeclaration(LossDeclaration declaration) {
    declaredGenerations.put(declaration.name(), declaration.generation().id());
  }

  boolean isHeld(CoreHost core, MemberName name) {
    return declarations.contains(new Declaration(core.getIdentity().self(), name));
  }

  @Override
  public void onReplicaEvent(CoreHost core, ReplicaEvent event) {
    if (event.kind() == ReplicaEvent.Kind.DECLARED_LOST) {
      declarations.add(new Declaration(core.getIdentity().self(), event.member()));
    }
  }

  @Override
  public void onMessageReceived(CoreHost core, Peer sender, Envelope envelope) {
    if (!declarations.isEmpty()
        && envelope.message() instanceof Message.Announcement announcement
        && showsMember(sender.name(), announcement.report())) {
      declarations.remove(new Declaration(core.getIdentity().self(), sender.name()));
    }
  }

  @Override
  public void onMessageSent(CoreHost core, Peer recipient, Envelope envelope) {
    if (envelope.message() instanceof Message.Promise) {
      declarations.removeIf(declaration ->
          declaration.holder().equals(core.getIdentity().self())
              && !declarations.contains(new Declaration(recipient, declaration.name())));
    }
  }

  private boolean showsMember(MemberName name, Report report) {
    GenerationId declared = declaredGenerations.get(name);
    return report.volumeUse() == VolumeUse.OWN
        && !report.has(Report.Flag.STALLED)
        && (report.admission() != null
            || (declared != null && report.generations().contains(declared)));
  }
}
