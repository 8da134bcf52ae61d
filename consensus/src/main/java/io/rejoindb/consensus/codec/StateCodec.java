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
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.VolumeOffer;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.model.WitnessPosition;
import io.rejoindb.consensus.model.WitnessRecord;
import java.util.Set;

/** Encodes what a member persists and reports about itself. */
public final class StateCodec {
  private StateCodec() {}

  public static void writeState(Encoder out, DurableState state) {
    out.writeNullable(state.history(), ValueCodec::writeHistory);
    out.writeList(state.generations(), ValueCodec::writeGenerationId);
    writeTerm(out, state.term());
    out.writeNullable(state.votedFor(), ValueCodec::writeGenerationId);
    out.writeNullable(state.plan(), StateCodec::writePlan);

    out.writeNullable(state.witnessRecord(), StateCodec::writeWitnessRecord);
  }

  public static DurableState readState(Decoder in) {
    return new DurableState(
        in.readNullable(ValueCodec::readHistory),
        in.readList(ValueCodec::readGenerationId),
        readTerm(in),
        in.readNullable(ValueCodec::readGenerationId),
        in.readNullable(StateCodec::readPlan),
        in.readNullable(StateCodec::readWitnessRecord));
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
    out.writeList(report.flags(), Encoder::writeEnum);
    out.writeNullable(report.offer(), StateCodec::writeOffer);
    out.writeNullable(report.standby(), ValueCodec::writePeer);
    out.writeBoolean(report.forcing());
    out.writeBoolean(report.trustsWitness());
    out.writeList(report.awaitedMembers(), ValueCodec::writeName);
    out.writeList(report.addedMembers(), ValueCodec::writeName);
    out.writeBoolean(report.addressUnconfirmed());
    out.writeBoolean(report.witnessWaitExpired());
    out.writeNullable(report.witnessPosition(), StateCodec::writeWitnessPosition);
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
        in.readBoolean(),
        in.readNullable(StateCodec::readWitnessPosition));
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

  private static WitnessRecord readWitnessRecord(Decoder in) {
    return new WitnessRecord(
        readPosition(in),
        readMembershipEntry(in),
        readIndex(in),
        in.readNullable(EntryCodec::readMembershipEntry));
  }
}
