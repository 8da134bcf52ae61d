package io.rejoindb.testbed.report;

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
import java.util.Map;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** Stores {@link Measurements}: a gzip stream of a magic number, a version and the fields. */
public final class MeasurementFile {
  /** {@code RJMEASUR} in ASCII. */
  private static final long MAGIC = 0x524a4d4541535552L;

  private static final int VERSION = 1;

  /** The size of all fields before the samples. */
  private static final int HEADER_BYTE_COUNT = 6 * Long.BYTES + 2 * Integer.BYTES;

  private MeasurementFile() {}

  public static void write(Path file, Measurements run) throws IOException {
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
    }
  }

  /** Throws {@link IllegalArgumentException} if {@code file} is damaged or of another format. */
  static Measurements read(Path file) throws IOException {
    return readRun(file, true);
  }

  /** Returns the run in {@code file} without its samples, and does not verify the checksum. */
  static Measurements readHeader(Path file) throws IOException {
    return readRun(file, false);
  }

  private static Measurements readRun(Path file, boolean includesSamples) throws IOException {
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
      return new Measurements(
          input.readInt(),
          input.readLong(),
          input.readLong(),
          input.readLong(),
          input.readLong(),
          input.readLong(),
          includesSamples ? readSamples(input) : new Samples());
    } catch (ZipException | EOFException e) {
      throw new IllegalArgumentException(file + " is not a complete measurement file", e);
    }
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
