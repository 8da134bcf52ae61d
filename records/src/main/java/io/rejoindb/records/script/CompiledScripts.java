package io.rejoindb.records.script;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.script.Script;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Keeps recently used scripts in compiled form. No result depends on it. Thread-safe. */
final class CompiledScripts {
  private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 64;

  private final SequencedMap<Source, Script> scripts = new LinkedHashMap<>(16, 0.75f, true);
  private long sizeBytes;

  private record Source(byte[] bytes, int checksum) {
    static Source of(byte[] bytes) {
      CRC32C checksum = new CRC32C();
      checksum.update(bytes, 0, bytes.length);
      return new Source(bytes, (int) checksum.getValue());
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Source source
          && checksum == source.checksum
          && Arrays.equals(bytes, source.bytes);
    }

    @Override
    public int hashCode() {
      return checksum;
    }
  }

  /** See {@link Script#compile}. */
  Script getScript(byte[] bytes) {
    Source source = Source.of(bytes);
    Script script = findScript(source);
    if (script == null) {
      script = Script.compile(bytes);
      addScript(source, script);
    }
    return script;
  }

  private synchronized @Nullable Script findScript(Source source) {
    return scripts.get(source);
  }

  private synchronized void addScript(Source source, Script script) {
    sizeBytes += scripts.put(source, script) == null ? getSizeBytes(source, script) : 0;
    while (sizeBytes > MAX_BYTES) {
      var evicted = requireNonNull(scripts.pollFirstEntry());
      sizeBytes -= getSizeBytes(evicted.getKey(), evicted.getValue());
    }
  }

  private static long getSizeBytes(Source source, Script script) {
    return source.bytes.length + script.code().sizeBytes();
  }
}
