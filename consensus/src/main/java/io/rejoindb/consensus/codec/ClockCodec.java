package io.rejoindb.consensus.codec;

import io.rejoindb.consensus.message.Message.ClockProbe;
import io.rejoindb.consensus.message.Message.ClockSample;
import org.jspecify.annotations.Nullable;

/** Encodes the clock fields of appends and their responses. */
final class ClockCodec {
  private ClockCodec() {}

  static void writeProbe(Encoder out, ClockProbe probe) {
    out.writeLong(probe.uptimeMicros());
    out.writeNullable(probe.skewMicros(), Encoder::writeLong);
    writeSteadyField(out, probe.steadyOffsetMicros());
  }

  static ClockProbe readProbe(Decoder in) {
    return new ClockProbe(in.readLong(), in.readNullable(Decoder::readLong), readSteadyField(in));
  }

  static void writeSample(Encoder out, ClockSample sample) {
    out.writeLong(sample.probeUptimeMicros());
    out.writeLong(sample.wallMicros());
    writeSteadyField(out, sample.monotonicMicros());
    writeSteadyField(out, sample.steadyOffsetMicros());
  }

  static ClockSample readSample(Decoder in) {
    return new ClockSample(in.readLong(), in.readLong(), readSteadyField(in), readSteadyField(in));
  }

  private static void writeSteadyField(Encoder out, @Nullable Long micros) {
    if (out.hasFieldsOf(PeerProtocol.V5)) {
      out.writeNullable(micros, Encoder::writeLong);
    }
  }

  private static @Nullable Long readSteadyField(Decoder in) {
    return in.hasFieldsOf(PeerProtocol.V5) ? in.readNullable(Decoder::readLong) : null;
  }
}
