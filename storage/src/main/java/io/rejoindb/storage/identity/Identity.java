package io.rejoindb.storage.identity;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.StateCodec;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DurableState;

/**
 * The contents of an identity file. Replacing it is the commit point of every change of data
 * directory.
 *
 * @param dataNumber the number of the data directory in use
 * @param dataCreated false until that directory is durable; the previous one is then being set
 *     aside
 * @param state unused on a witness volume, whose states are in its log
 */
public record Identity(
    VolumeOwner owner, long dataNumber, boolean dataCreated, DurableState state) {
  /** Returns the path of the data directory in use. */
  public String getDataDirectory() {
    return VolumeRoot.DATA_PREFIX + dataNumber;
  }

  static void write(Encoder out, Identity identity) {
    out.writeUuid(identity.owner.cluster().value());
    out.writeNullable(identity.owner.group(), ValueCodec::writeGroupId);
    ValueCodec.writeName(out, identity.owner.member());
    out.writeLong(identity.dataNumber);
    out.writeBoolean(identity.dataCreated);
    StateCodec.writeState(out, identity.state);
  }

  static Identity read(Decoder in) {
    VolumeOwner owner =
        new VolumeOwner(
            new ClusterId(in.readUuid()),
            in.readNullable(ValueCodec::readGroupId),
            ValueCodec.readName(in));
    return new Identity(owner, in.readLong(), in.readBoolean(), StateCodec.readState(in));
  }
}
