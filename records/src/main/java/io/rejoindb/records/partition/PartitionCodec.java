package io.rejoindb.records.partition;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.state.OwnershipRows;

/** The encoding of {@link PartitionRequest}s and their replies: a type byte, and the fields. */
public final class PartitionCodec {
  private enum RequestType {
    EXECUTE,
    SURVEY
  }

  private enum ReplyType {
    UNAVAILABLE,
    EXECUTED,
    BUILT
  }

  private PartitionCodec() {}

  public static void writeRequest(Encoder out, PartitionRequest request) {
    switch (request) {
      case PartitionRequest.Execute execute -> {
        out.writeEnum(RequestType.EXECUTE);
        out.writeList(execute.operations(), PartitionCodec::writeOperation);
      }
      case PartitionRequest.Survey survey -> {
        out.writeEnum(RequestType.SURVEY);
        out.writeLong(survey.indexId());
        out.writeBytes(survey.catalog().encode());
      }
    }
  }

  public static PartitionRequest readRequest(Decoder in) {
    return switch (in.readEnum(RequestType.values())) {
      case EXECUTE -> new PartitionRequest.Execute(in.readList(PartitionCodec::readOperation));
      case SURVEY ->
          new PartitionRequest.Survey(in.readLong(), IndexCatalog.decode(in.readBytes()));
    };
  }

  public static void writeReply(Encoder out, PartitionReply reply) {
    switch (reply) {
      case PartitionReply.Unavailable _ -> out.writeEnum(ReplyType.UNAVAILABLE);
      case PartitionReply.Executed executed -> {
        out.writeEnum(ReplyType.EXECUTED);
        out.writeList(executed.results(), Encoder::writeEnum);
      }
      case PartitionReply.Built built -> {
        out.writeEnum(ReplyType.BUILT);
        out.writeList(built.slots().ranges(), OwnershipRows::encodeRange);
      }
    }
  }

  public static PartitionReply readReply(Decoder in) {
    return switch (in.readEnum(ReplyType.values())) {
      case UNAVAILABLE -> new PartitionReply.Unavailable();
      case EXECUTED ->
          new PartitionReply.Executed(in.readList(_ -> in.readEnum(RowOperation.Result.values())));
      case BUILT -> new PartitionReply.Built(new SlotSet(in.readList(OwnershipRows::decodeRange)));
    };
  }

  private static void writeOperation(Encoder out, RowOperation operation) {
    out.writeEnum(operation.kind());
    out.writeBytes(operation.row().bytes());
    out.writeLong(operation.stamp());
  }

  private static RowOperation readOperation(Decoder in) {
    return new RowOperation(
        in.readEnum(RowOperation.Kind.values()), new RowKey(in.readBytes()), in.readLong());
  }
}
