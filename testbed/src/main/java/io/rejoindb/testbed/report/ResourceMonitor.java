package io.rejoindb.testbed.report;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Samples the CPU time and memory of a changing set of processes. A process that exits loses the
 * CPU time since its last sample.
 */
public final class ResourceMonitor implements AutoCloseable {
  private static final long SAMPLE_INTERVAL_MILLIS = 1_000;
  private static final Pattern ANONYMOUS_KIB = Pattern.compile("RssAnon:\\s*([0-9]+) kB");

  private final Supplier<Collection<ProcessHandle>> serverProcesses;
  private final Map<ProcessHandle, Long> cpuNanosByProcess = new HashMap<>();
  private final DoubleSummaryStatistics memoryMib = new DoubleSummaryStatistics();
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("resource-monitor").daemon().factory());
  private final long startNanos = System.nanoTime();
  private final long initialGeneratorCpuNanos = readCpuNanos(ProcessHandle.current());
  private final long initialServerCpuNanos;

  /** Starts sampling the processes that {@code serverProcesses} returns at the time. */
  public ResourceMonitor(Supplier<Collection<ProcessHandle>> serverProcesses) {
    this.serverProcesses = serverProcesses;
    initialServerCpuNanos = sampleProcesses();
    sampler.scheduleWithFixedDelay(
        this::sampleProcesses,
        SAMPLE_INTERVAL_MILLIS,
        SAMPLE_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  /** Returns the usage since this monitor was created. */
  public synchronized ResourceUsage computeUsage() {
    long serverCpuNanos = sampleProcesses() - initialServerCpuNanos;
    double elapsedNanos = (double) (System.nanoTime() - startNanos);
    return new ResourceUsage(
        serverCpuNanos / elapsedNanos,
        (readCpuNanos(ProcessHandle.current()) - initialGeneratorCpuNanos) / elapsedNanos,
        memoryMib.getAverage(),
        Math.max(memoryMib.getMax(), 0));
  }

  @Override
  public void close() {
    sampler.shutdownNow();
  }

  /** Returns the total CPU time of all processes that were ever sampled. */
  private synchronized long sampleProcesses() {
    for (ProcessHandle process : serverProcesses.get()) {
      cpuNanosByProcess.merge(process, readCpuNanos(process), Math::max);
      sampleMemory(process);
    }
    return cpuNanosByProcess.values().stream().mapToLong(Long::longValue).sum();
  }

  private void sampleMemory(ProcessHandle process) {
    Path statusFile = Path.of("/proc", Long.toString(process.pid()), "status");
    try {
      var matcher =
          ANONYMOUS_KIB.matcher(Files.readString(statusFile, StandardCharsets.ISO_8859_1));
      if (matcher.find()) {
        memoryMib.accept(Long.parseLong(matcher.group(1)) / 1024.0);
      }
    } catch (IOException _) {
      // The process has exited, so there is no memory to sample.
    }
  }

  private static long readCpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
