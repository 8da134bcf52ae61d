package io.rejoindb.consensus.codec;

import static io.rejoindb.consensus.codec.ValueCodec.readName;
import static io.rejoindb.consensus.codec.ValueCodec.readPosition;
import static io.rejoindb.consensus.codec.ValueCodec.writeName;
import static io.rejoindb.consensus.codec.ValueCodec.writePosition;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import java.util.List;

/** Encodes log entries and memberships. */
public final class EntryCodec {
  private static final int DATA_ENTRY = 0;
  private static final int MEMBERSHIP_ENTRY = 1;

  private EntryCodec() {}

  public static void writeEntries(Encoder out, List<LogEntry> entries) {
    out.writeList(entries, EntryCodec::writeEntry);
  }

  public static List<LogEntry> readEntries(Decoder in) {
    return in.readList(EntryCodec::readEntry);
  }

  public static void writeMembershipEntry(Encoder out, MembershipEntry entry) {
    writePosition(out, entry.position());
    writeMembership(out, entry.membership());
  }

  public static MembershipEntry readMembershipEntry(Decoder in) {
    return new MembershipEntry(readPosition(in), readMembership(in));
  }

  public static void writeMembership(Encoder out, Membership membership) {
    out.writeList(membership.seats(), EntryCodec::writeSeat);
  }

  public static Membership readMembership(Decoder in) {
    return new Membership(in.readList(EntryCodec::readSeat));
  }

  private static void writeEntry(Encoder out, LogEntry entry) {
    switch (entry) {
      case DataEntry data -> {
        out.writeByte(DATA_ENTRY);
        writePosition(out, data.position());
        out.writeBytes(data.payload());
      }
      case MembershipEntry membership -> {
        out.writeByte(MEMBERSHIP_ENTRY);
        writeMembershipEntry(out, membership);
      }
    }
  }

  private static LogEntry readEntry(Decoder in) {
    int type = in.readByte();
    return switch (type) {
      case DATA_ENTRY -> new DataEntry(readPosition(in), in.readBytes());
      case MEMBERSHIP_ENTRY -> readMembershipEntry(in);
      default -> throw new MalformedDataException("unknown log entry type: " + type);
    };
  }

  static void writeSeat(Encoder out, Seat seat) {
    writeName(out, seat.name());
    out.writeEnum(seat.kind());
    out.writeEnum(seat.role());
    out.writeNullable(seat.generation(), ValueCodec::writeGeneration);
    if (seat.removable()) {
      out.writeEnum(Occupancy.REMOVABLE_PREFIX);
    }
    Address formerAddress = seat.formerAddress();
    if (formerAddress != null) {
      out.writeEnum(Occupancy.FORMER_ADDRESS_PREFIX);
      ValueCodec.writeAddress(out, formerAddress);
    }
    out.writeEnum(
        seat.suspended() ? Occupancy.SUSPENDED : seat.vacant() ? Occupancy.VACANT : Occupancy.HELD);
    out.writeNullable(seat.lastVoterGeneration(), ValueCodec::writeGenerationId);
    out.writeNullable(seat.address(), ValueCodec::writeAddress);
  }

  static Seat readSeat(Decoder in) {
    MemberName name = readName(in);
    MemberKind kind = in.readEnum(MemberKind.values());
    Role role = in.readEnum(Role.values());
    Generation generation = in.readNullable(ValueCodec::readGeneration);
    Occupancy occupancy = in.readEnum(Occupancy.values());
    boolean isRemovable = occupancy == Occupancy.REMOVABLE_PREFIX;
    if (isRemovable) {
      occupancy = in.readEnum(Occupancy.values());
    }
    Address formerAddress = null;
    if (occupancy == Occupancy.FORMER_ADDRESS_PREFIX) {
      formerAddress = ValueCodec.readAddress(in);
      occupancy = in.readEnum(Occupancy.values());
    }
    return new Seat(
        name,
        kind,
        role,
        generation,
        occupancy == Occupancy.VACANT,
        in.readNullable(ValueCodec::readGenerationId),
        in.readNullable(ValueCodec::readAddress),
        occupancy == Occupancy.SUSPENDED,
        formerAddress,
        isRemovable);
  }

  /** Before group format 7, this byte was a boolean for a vacant seat. */
  private enum Occupancy {
    HELD,
    VACANT,
    SUSPENDED,
    /** The former address follows, and then the occupancy. */
    FORMER_ADDRESS_PREFIX,
    /** Precedes all others. */
    REMOVABLE_PREFIX
  }
}
