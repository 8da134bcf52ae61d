package io.rejoindb.consensus.codec;

import static io.rejoindb.consensus.codec.EntryCodec.readMembership;
import static io.rejoindb.consensus.codec.EntryCodec.readMembershipEntry;
import static io.rejoindb.consensus.codec.EntryCodec.writeMembership;
import static io.rejoindb.consensus.codec.EntryCodec.writeMembershipEntry;
import static io.rejoindb.consensus.codec.ValueCodec.readAddress;
import static io.rejoindb.consensus.codec.ValueCodec.readGeneration;
import static io.rejoindb.consensus.codec.ValueCodec.readHistoryId;
import static io.rejoindb.consensus.codec.ValueCodec.readIndex;
import static io.rejoindb.consensus.codec.ValueCodec.readName;
import static io.rejoindb.consensus.codec.ValueCodec.readPosition;
import static io.rejoindb.consensus.codec.ValueCodec.readTerm;
import static io.rejoindb.consensus.codec.ValueCodec.writeAddress;
import static io.rejoindb.consensus.codec.ValueCodec.writeGeneration;
import static io.rejoindb.consensus.codec.ValueCodec.writeHistoryId;
import static io.rejoindb.consensus.codec.ValueCodec.writeIndex;
import static io.rejoindb.consensus.codec.ValueCodec.writeName;
import static io.rejoindb.consensus.codec.ValueCodec.writePosition;
import static io.rejoindb.consensus.codec.ValueCodec.writeTerm;

import io.rejoindb.consensus.model.AdmissionRecord;
import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.Divergence;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.Lineage;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogPrefix;
import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.VolumeOffer;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.model.WitnessPosition;
import io.rejoindb.consensus.model.WitnessRecord;
import java.util.List;
import java.util.Set;

/** Encodes what a member persists and reports about itself. */
public final class StateCodec {
  // A state ends with a set of flags, and the optional parts that they name. Release 0.2.0 reads
  // only the first, so a volume stays compatible with it until it needs another part.
  private static final int HAS_WITNESS_RECORD = 1;
  private static final int HAS_WITNESS_LINEAGE = 2;
  private static final int HAS_DIVERGENCE = 4;
  private static final int HAS_WITNESS_POSITION = 8;
  private static final int HAS_JOIN_POSITION = 16;
  private static final int MAX_FLAGS = 2 * HAS_JOIN_POSITION - 1;

  private StateCodec() {}

  public static void writeState(Encoder out, DurableState state) {
    out.writeNullable(state.history(), ValueCodec::writeHistory);
    out.writeList(state.generations(), ValueCodec::writeGenerationId);
    writeTerm(out, state.term());
    out.writeNullable(state.votedFor(), ValueCodec::writeGenerationId);
    out.writeNullable(state.plan(), StateCodec::writePlan);

    WitnessRecord witnessRecord = state.witnessRecord();
    Lineage lineage = witnessRecord == null ? null : witnessRecord.lineage();
    Divergence divergence = state.divergence();
    WitnessPosition witnessPosition = state.witnessPosition();
    boolean hasJoinPosition = state.joinPosition().isAfter(LogPosition.ZERO);
    out.writeByte(
        (witnessRecord == null ? 0 : HAS_WITNESS_RECORD)
            | (lineage == null ? 0 : HAS_WITNESS_LINEAGE)
            | (divergence == null ? 0 : HAS_DIVERGENCE)
            | (witnessPosition == null ? 0 : HAS_WITNESS_POSITION)
            | (hasJoinPosition ? HAS_JOIN_POSITION : 0));
    if (witnessRecord != null) {
      writeWitnessRecord(out, witnessRecord);
    }
    if (lineage != null) {
      ValueCodec.writeLineage(out, lineage);
    }
    if (divergence != null) {
      writeDivergence(out, divergence);
    }
    if (witnessPosition != null) {
      writeWitnessPosition(out, witnessPosition);
    }
    if (hasJoinPosition) {
      writePosition(out, state.joinPosition());
    }
  }

  public static DurableState readState(Decoder in) {
    History history = in.readNullable(ValueCodec::readHistory);
    List<GenerationId> generations = in.readList(ValueCodec::readGenerationId);
    Term term = readTerm(in);
    GenerationId votedFor = in.readNullable(ValueCodec::readGenerationId);
    BootstrapPlan plan = in.readNullable(StateCodec::readPlan);
    int flags = in.readByte();
    if (flags > MAX_FLAGS) {
      throw new MalformedDataException(
          "the flags of a state are " + flags + ", expected at most " + MAX_FLAGS);
    }
    return new DurableState(
        history,
        generations,
        term,
        votedFor,
        plan,
        (flags & HAS_WITNESS_RECORD) == 0
            ? null
            : readWitnessRecord(in, (flags & HAS_WITNESS_LINEAGE) != 0),
        (flags & HAS_DIVERGENCE) == 0 ? null : readDivergence(in),
        (flags & HAS_WITNESS_POSITION) == 0 ? null : readWitnessPosition(in),
        (flags & HAS_JOIN_POSITION) == 0 ? LogPosition.ZERO : readPosition(in));
  }

  public static void writeReport(Encoder out, Report report) {
    out.writeEnum(report.kind());
    out.writeEnum(report.volumeUse());
    writeAddress(out, report.address());
    out.writeNullable(report.history(), ValueCodec::writeHistory);
    out.writeList(report.generations(), ValueCodec::writeGenerationId);
    writeTerm(out, report.term());
    writePosition(out, report.lastPosition());
    out.writeNullable(report.admission(), StateCodec::writeAdmission);
    out.writeNullable(report.planId(), ValueCodec::writeHistoryId);
    out.writeNullable(report.leader(), ValueCodec::writeName);
    out.writeList(report.declarations(), StateCodec::writeDeclaration);
    out.writeList(
        report.flags().stream()
            .filter(flag -> flag.isInProtocol4() || out.hasFieldsOf(PeerProtocol.V5))
            .toList(),
        Encoder::writeEnum);
    out.writeNullable(report.offer(), StateCodec::writeOffer);
    out.writeNullable(report.standby(), ValueCodec::writePeer);
    out.writeBoolean(report.forcing());
    out.writeBoolean(report.trustsWitness());
    out.writeList(report.awaitedMembers(), ValueCodec::writeName);
    out.writeList(report.addedMembers(), ValueCodec::writeName);
    out.writeBoolean(report.addressUnconfirmed());
    out.writeBoolean(report.witnessWaitExpired());
    out.writeNullable(report.witnessPosition(), StateCodec::writeWitnessPosition);
    if (out.hasFieldsOf(PeerProtocol.V4)) {
      out.writeNullable(report.committedPrefix(), StateCodec::writePrefix);
      out.writeNullable(report.divergence(), StateCodec::writeDivergence);
      writePosition(out, report.joinPosition());
      out.writeInt(report.format().number());
    }
    if (out.hasFieldsOf(PeerProtocol.V5)) {
      out.writeBoolean(report.unconfirmed());
      out.writeInt(report.groupIdLimit());
    }
  }

  public static Report readReport(Decoder in) {
    return new Report(
        in.readEnum(MemberKind.values()),
        in.readEnum(VolumeUse.values()),
        readAddress(in),
        in.readNullable(ValueCodec::readHistory),
        in.readList(ValueCodec::readGenerationId),
        readTerm(in),
        readPosition(in),
        in.readNullable(StateCodec::readAdmission),
        in.readNullable(ValueCodec::readHistoryId),
        in.readNullable(ValueCodec::readName),
        in.readList(StateCodec::readDeclaration),
        Set.copyOf(in.readList(flag -> flag.readEnum(Report.Flag.values()))),
        in.readNullable(StateCodec::readOffer),
        in.readNullable(ValueCodec::readPeer),
        in.readBoolean(),
        in.readBoolean(),
        in.readList(ValueCodec::readName),
        in.readList(ValueCodec::readName),
        in.readBoolean(),
        // The timer of an earlier release may predate a leader.
        in.readBoolean() && in.hasFieldsOf(PeerProtocol.V4),
        in.readNullable(StateCodec::readWitnessPosition),
        in.hasFieldsOf(PeerProtocol.V4) ? in.readNullable(StateCodec::readPrefix) : null,
        in.hasFieldsOf(PeerProtocol.V4) ? in.readNullable(StateCodec::readDivergence) : null,
        in.hasFieldsOf(PeerProtocol.V4) ? readPosition(in) : LogPosition.ZERO,
        in.hasFieldsOf(PeerProtocol.V4) ? new GroupFormat(in.readInt()) : GroupFormat.INITIAL,
        in.hasFieldsOf(PeerProtocol.V5) && in.readBoolean(),
        in.hasFieldsOf(PeerProtocol.V5) ? in.readInt() : 0);
  }

  static void writePrefix(Encoder out, LogPrefix prefix) {
    writePosition(out, prefix.position());
    ValueCodec.writeLineage(out, prefix.lineage());
  }

  static LogPrefix readPrefix(Decoder in) {
    return new LogPrefix(readPosition(in), ValueCodec.readLineage(in));
  }

  private static void writeDivergence(Encoder out, Divergence divergence) {
    writeHistoryId(out, divergence.historyId());
    out.writeString(divergence.evidence());
  }

  private static Divergence readDivergence(Decoder in) {
    return new Divergence(readHistoryId(in), in.readString());
  }

  private static void writeWitnessPosition(Encoder out, WitnessPosition reported) {
    writeName(out, reported.witness());
    ValueCodec.writeHistoryId(out, reported.historyId());
    writePosition(out, reported.position());
  }

  private static WitnessPosition readWitnessPosition(Decoder in) {
    return new WitnessPosition(readName(in), ValueCodec.readHistoryId(in), readPosition(in));
  }

  private static void writeOffer(Encoder out, VolumeOffer offer) {
    writeName(out, offer.owner());
    out.writeBoolean(offer.verified());
  }

  private static VolumeOffer readOffer(Decoder in) {
    return new VolumeOffer(readName(in), in.readBoolean());
  }

  private static void writeAdmission(Encoder out, AdmissionRecord admission) {
    writePosition(out, admission.admittedAt());
    out.writeList(admission.openedGenerations(), ValueCodec::writeGenerationId);
  }

  private static AdmissionRecord readAdmission(Decoder in) {
    return new AdmissionRecord(readPosition(in), in.readList(ValueCodec::readGenerationId));
  }

  private static void writePlan(Encoder out, BootstrapPlan plan) {
    writeHistoryId(out, plan.historyId());
    writeMembership(out, plan.membership());
  }

  private static BootstrapPlan readPlan(Decoder in) {
    return new BootstrapPlan(readHistoryId(in), readMembership(in));
  }

  private static void writeDeclaration(Encoder out, LossDeclaration declaration) {
    writeName(out, declaration.name());
    writeGeneration(out, declaration.generation());
  }

  private static LossDeclaration readDeclaration(Decoder in) {
    return new LossDeclaration(readName(in), readGeneration(in));
  }

  private static void writeWitnessRecord(Encoder out, WitnessRecord witnessRecord) {
    writePosition(out, witnessRecord.position());
    writeMembershipEntry(out, witnessRecord.membership());
    writeIndex(out, witnessRecord.commitIndex());
    out.writeNullable(witnessRecord.committedMembership(), EntryCodec::writeMembershipEntry);
  }

  private static WitnessRecord readWitnessRecord(Decoder in, boolean hasLineage) {
    return new WitnessRecord(
        readPosition(in),
        readMembershipEntry(in),
        readIndex(in),
        in.readNullable(EntryCodec::readMembershipEntry),
        hasLineage ? ValueCodec.readLineage(in) : null);
  }
}
