package io.rejoindb.consensus.codec;

import io.rejoindb.consensus.message.Message.ClockProbe;
import io.rejoindb.consensus.message.Message.ClockSample;

/** Encodes the clock fields of appends and their responses. */
final class ClockCodec {
  private ClockCodec() {}

  static void writeProbe(Encoder out, ClockProbe probe) {
    out.writeLong(probe.uptimeMicros());
    out.writeNullable(probe.skewMicros(), Encoder::writeLong);
  }

  static ClockProbe readProbe(Decoder in) {
    return new ClockProbe(in.readLong(), in.readNullable(Decoder::readLong));
  }

  static void writeSample(Encoder out, ClockSample sample) {
    out.writeLong(sample.probeUptimeMicros());
    out.writeLong(sample.wallMicros());
  }

  static ClockSample readSample(Decoder in) {
    return new ClockSample(in.readLong(), in.readLong());
  }
}
