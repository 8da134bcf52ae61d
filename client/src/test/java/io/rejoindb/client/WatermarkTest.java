package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WatermarkTest {
  private final Watermark marked = new Watermark(0, "id.-3.5", 0, 10);

  @Test
  void mergeKeepsTheLaterIndexAndTheLaterMark() {
    assertThat(marked.merge(new Watermark(0, "id", 0, 12)))
        .isEqualTo(new Watermark(0, "id.-3.5", 0, 12));
    assertThat(new Watermark(0, "id", 0, 10).merge(marked)).isEqualTo(marked);
    assertThat(marked.merge(new Watermark(0, "id.4.6", 0, 9)))
        .isEqualTo(new Watermark(0, "id.4.6", 0, 10));
  }

  @Test
  void laterEpochReplacesTheMark() {
    Watermark recovered = new Watermark(0, "successor", 1, 2);

    assertThat(marked.merge(recovered)).isEqualTo(recovered);
    assertThat(recovered.merge(marked)).isEqualTo(recovered);
  }
}
