package io.rejoindb.consensus.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.DurableState;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

class MessageCodecTest {
  @Property(tries = 2000, seed = "1")
  void everyMessageSurvivesARoundTrip(@ForAll long seed) {
    Envelope envelope = new RandomValues(seed).create(Envelope.class);
    assertThat(MessageCodec.decode(encode(envelope))).isEqualTo(envelope);
  }

  @Property(tries = 500, seed = "2")
  void durableStateSurvivesARoundTrip(@ForAll long seed) {
    DurableState state = new RandomValues(seed).create(DurableState.class);
    byte[] encoded = Encoder.encode(state, StateCodec::writeState);
    assertThat(Decoder.decode(ByteBuffer.wrap(encoded), StateCodec::readState)).isEqualTo(state);
  }

  @Property(tries = 100, seed = "3")
  void everyProperPrefixIsRejected(@ForAll long seed) {
    ByteBuffer encoded = encode(new RandomValues(seed).create(Envelope.class));
    for (int length = 0; length < encoded.limit(); length++) {
      ByteBuffer prefix = encoded.slice(0, length);
      assertThat(tryDecode(prefix)).isEmpty();
    }
  }

  @Property(tries = 5000, seed = "4")
  void aDamagedMessageIsRejectedOrDecodesToAValidOne(@ForAll long seed) {
    ByteBuffer encoded = encode(new RandomValues(seed).create(Envelope.class));
    RandomGenerator random = new SplittableRandom(seed);
    encoded.put(random.nextInt(encoded.limit()), (byte) random.nextInt());
    checkArbitraryInput(encoded);
  }

  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @FuzzTest(maxDuration = "60s")
  void fuzzDecoding(byte[] input) {
    checkArbitraryInput(ByteBuffer.wrap(input));
  }

  @Test
  void anotherVersionIsRejected() {
    ByteBuffer encoded = encode(new RandomValues(1).create(Envelope.class)).put(0, (byte) 9);
    assertThatThrownBy(() -> MessageCodec.decode(encoded))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("version is 9");
  }

  @Test
  void aClaimedLengthIsCheckedBeforeAllocating() {
    ByteBuffer input = ByteBuffer.allocate(8).putInt(0, Integer.MAX_VALUE);
    assertThatThrownBy(() -> Decoder.decode(input, Decoder::readBytes))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("remaining 4 bytes");
  }

  private static void checkArbitraryInput(ByteBuffer input) {
    tryDecode(input).ifPresent(decoded -> assertThat(tryDecode(encode(decoded))).contains(decoded));
  }

  private static Optional<Envelope> tryDecode(ByteBuffer input) {
    try {
      return Optional.of(MessageCodec.decode(input));
    } catch (MalformedDataException rejected) {
      return Optional.empty();
    }
  }

  private static ByteBuffer encode(Envelope envelope) {
    ByteBuffer buffer =
        ByteBuffer.allocate(MessageCodec.getEncodedSize(envelope, PeerProtocol.LATEST));
    MessageCodec.encode(envelope, PeerProtocol.LATEST, buffer);
    assertThat(buffer.remaining()).isZero();
    return buffer.flip();
  }
}
