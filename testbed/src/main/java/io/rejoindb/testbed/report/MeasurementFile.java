package io.rejoindb.testbed.report;

import io.rejoindb.testbed.check.CheckResult;
import io.rejoindb.testbed.check.Violation;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/** Stores a run and its verdict: a gzip stream of a magic number, a version and the fields. */
public final class MeasurementFile {
  /** {@code RJMEASUR} in ASCII. */
  private static final long MAGIC = 0x524a4d4541535552L;

  private static final int VERSION = 2;

  /** The size of all fields before the samples. */
  private static final int HEADER_BYTE_COUNT = 6 * Long.BYTES + 2 * Integer.BYTES;

  /** {@code checkResult} is null if the run's history was not checked. */
  record Content(Measurements run, @Nullable CheckResult checkResult) {}

  private MeasurementFile() {}

  public static void write(Path file, Measurements run, @Nullable CheckResult checkResult)
      throws IOException {
    try (var output =
        new DataOutputStream(
            new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(file))))) {
      output.writeLong(MAGIC);
      output.writeInt(VERSION);
      output.writeInt(run.groupCount);
      output.writeLong(run.intervalNanos);
      output.writeLong(run.startNanos);
      output.writeLong(run.durationNanos);
      output.writeLong(run.writeCount);
      output.writeLong(run.readCount);
      writeSamples(output, run.samples);
      for (Timeline timeline : run.timelines) {
        timeline.writeTo(output);
      }
      output.writeBoolean(checkResult != null);
      if (checkResult != null) {
        writeCheckResult(output, checkResult);
      }
    }
  }

  /** Throws {@link IllegalArgumentException} if {@code file} is damaged or of another format. */
  static Content read(Path file) throws IOException {
    return readRun(file, true);
  }

  /** Returns the run in {@code file} without its samples, and does not verify the checksum. */
  static Measurements readHeader(Path file) throws IOException {
    return readRun(file, false).run();
  }

  private static Content readRun(Path file, boolean includesSamples) throws IOException {
    try (var stored = Files.newInputStream(file);
        var decompressed = new GZIPInputStream(stored)) {
      // Reading to the end verifies the checksum before anything is parsed.
      byte[] content =
          includesSamples
              ? decompressed.readAllBytes()
              : decompressed.readNBytes(HEADER_BYTE_COUNT);
      var input = new DataInputStream(new ByteArrayInputStream(content));
      if (input.readLong() != MAGIC || input.readInt() != VERSION) {
        throw new IllegalArgumentException(
            file + " is not a measurement file of format version " + VERSION);
      }
      List<Timeline> timelines = new ArrayList<>();
      var run =
          new Measurements(
              input.readInt(),
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readLong(),
              input.readLong(),
              includesSamples ? readSamples(input) : new Samples(),
              timelines);
      while (includesSamples && timelines.size() < run.groupCount) {
        timelines.add(Timeline.readFrom(input));
      }
      return new Content(
          run, includesSamples && input.readBoolean() ? readCheckResult(input) : null);
    } catch (ZipException | EOFException e) {
      throw new IllegalArgumentException(file + " is not a complete measurement file", e);
    }
  }

  private static void writeCheckResult(DataOutput output, CheckResult result) throws IOException {
    output.writeInt(result.violationCounts().size());
    for (Map.Entry<Violation.Kind, Long> count : result.violationCounts().entrySet()) {
      output.writeUTF(count.getKey().name());
      output.writeLong(count.getValue());
    }
    output.writeInt(result.examples().size());
    for (Violation example : result.examples()) {
      output.writeUTF(example.kind().name());
      output.writeLong(example.key());
      output.writeUTF(example.detail());
    }
    output.writeLong(result.checkedOperationCount());
    output.writeLong(result.readBackKeyCount());
    output.writeLong(result.clockSkew().toNanos());
  }

  private static CheckResult readCheckResult(DataInput input) throws IOException {
    Map<Violation.Kind, Long> counts = new EnumMap<>(Violation.Kind.class);
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      counts.put(Violation.Kind.valueOf(input.readUTF()), input.readLong());
    }
    List<Violation> examples = new ArrayList<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      Violation.Kind kind = Violation.Kind.valueOf(input.readUTF());
      examples.add(new Violation(kind, input.readLong(), input.readUTF()));
    }
    return new CheckResult(
        input.readLong(), input.readLong(), Duration.ofNanos(input.readLong()), counts, examples);
  }

  private static void writeSamples(DataOutput output, Samples samples) throws IOException {
    writeBuckets(output, samples.groups);
    writeBuckets(output, samples.intervals);
    samples.schedulingLag.writeTo(output);
    output.writeLong(samples.conditionFailedCount);
    output.writeInt(samples.failureCountsByReason.size());
    for (Map.Entry<String, Long> failure : samples.failureCountsByReason.entrySet()) {
      output.writeUTF(failure.getKey());
      output.writeLong(failure.getValue());
    }
  }

  private static Samples readSamples(DataInput input) throws IOException {
    var samples = new Samples();
    readBuckets(input, samples.groups);
    readBuckets(input, samples.intervals);
    samples.schedulingLag.addFrom(input);
    samples.conditionFailedCount = input.readLong();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      samples.addFailures(input.readUTF(), input.readLong());
    }
    return samples;
  }

  private static void writeBuckets(DataOutput output, Samples.BucketList buckets)
      throws IOException {
    output.writeInt(buckets.size());
    for (int index = 0; index < buckets.size(); index++) {
      Samples.Bucket bucket = buckets.get(index);
      bucket.writes.writeTo(output);
      bucket.reads.writeTo(output);
      output.writeLong(bucket.longestStallNanos);
      output.writeLong(bucket.longestStallEndNanos);
    }
  }

  private static void readBuckets(DataInput input, Samples.BucketList buckets) throws IOException {
    int bucketCount = input.readInt();
    for (int index = 0; index < bucketCount; index++) {
      Samples.Bucket bucket = buckets.get(index);
      bucket.writes.addFrom(input);
      bucket.reads.addFrom(input);
      bucket.recordStall(input.readLong(), input.readLong());
    }
  }
}
