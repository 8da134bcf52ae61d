package io.rejoindb.consensus.codec;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.Lineage;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.RecoveryMark;
import io.rejoindb.consensus.model.Term;

/** Encodes ids, names, addresses and log positions. */
public final class ValueCodec {
  private ValueCodec() {}

  public static void writeTerm(Encoder out, Term term) {
    out.writeLong(term.value());
  }

  public static Term readTerm(Decoder in) {
    return new Term(in.readLong());
  }

  public static void writeIndex(Encoder out, LogIndex index) {
    out.writeLong(index.value());
  }

  public static LogIndex readIndex(Decoder in) {
    return new LogIndex(in.readLong());
  }

  public static void writePosition(Encoder out, LogPosition position) {
    writeTerm(out, position.term());
    writeIndex(out, position.index());
  }

  public static LogPosition readPosition(Decoder in) {
    return new LogPosition(readTerm(in), readIndex(in));
  }

  public static void writeGroupId(Encoder out, GroupId group) {
    out.writeInt(group.value());
  }

  public static GroupId readGroupId(Decoder in) {
    return new GroupId(in.readInt());
  }

  public static void writeName(Encoder out, MemberName name) {
    out.writeString(name.value());
  }

  public static MemberName readName(Decoder in) {
    return new MemberName(in.readString());
  }

  public static void writeAddress(Encoder out, Address address) {
    out.writeString(address.host());
    out.writeInt(address.port());
  }

  public static Address readAddress(Decoder in) {
    return new Address(in.readString(), in.readInt());
  }

  public static void writePeer(Encoder out, Peer peer) {
    writeName(out, peer.name());
    out.writeUuid(peer.process().value());
  }

  public static Peer readPeer(Decoder in) {
    return new Peer(readName(in), new ProcessId(in.readUuid()));
  }

  public static void writeGenerationId(Encoder out, GenerationId id) {
    out.writeUuid(id.value());
  }

  public static GenerationId readGenerationId(Decoder in) {
    return new GenerationId(in.readUuid());
  }

  public static void writeGeneration(Encoder out, Generation generation) {
    writeGenerationId(out, generation.id());
    out.writeLong(generation.number());
  }

  public static Generation readGeneration(Decoder in) {
    return new Generation(readGenerationId(in), in.readLong());
  }

  public static void writeHistoryId(Encoder out, HistoryId id) {
    out.writeUuid(id.value());
  }

  public static HistoryId readHistoryId(Decoder in) {
    return new HistoryId(in.readUuid());
  }

  public static void writeHistory(Encoder out, History history) {
    writeHistoryId(out, history.id());
    out.writeList(history.ancestors(), ValueCodec::writeHistoryId);
  }

  public static History readHistory(Decoder in) {
    return new History(readHistoryId(in), in.readList(ValueCodec::readHistoryId));
  }

  public static void writeLineage(Encoder out, Lineage lineage) {
    writeTerm(out, lineage.maxUnlistedTerm());
    out.writeList(lineage.recoveries(), ValueCodec::writeRecovery);
  }

  public static Lineage readLineage(Decoder in) {
    return new Lineage(readTerm(in), in.readList(ValueCodec::readRecovery));
  }

  public static void writeRecovery(Encoder out, RecoveryMark recovery) {
    writePosition(out, recovery.position());
    out.writeLong(recovery.generationHash());
  }

  public static RecoveryMark readRecovery(Decoder in) {
    return new RecoveryMark(readPosition(in), in.readLong());
  }
}
