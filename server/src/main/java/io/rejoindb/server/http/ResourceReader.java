package io.rejoindb.server.http;

import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.server.node.NodeHandle;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a process's {@link ResourceUsage}. It may block on the disk. */
final class ResourceReader {
  private static final Pattern RESIDENT_KIB = Pattern.compile("VmRSS:\\s*([0-9]+) kB");
  private static final PathMatcher STORE_FILES =
      FileSystems.getDefault().getPathMatcher("glob:data-*/store/*");

  private ResourceReader() {}

  static ResourceUsage readUsage(NodeHandle node) {
    // A directory that the process has not opened may be anything, of any size.
    boolean isVolumeOpen =
        switch (node.getState().phase()) {
          case RUNNING, DISK_FULL, STOPPING -> true;
          default -> false;
        };
    return new ResourceUsage(
        isVolumeOpen ? readDisk(node.getVolumeDirectory()) : null,
        readMemory(),
        Optional.ofNullable(node.findRecordService())
            .flatMap(records -> records.fetchUsage().join())
            .map(usage ->
                new ResourceUsage.Keyspace(
                    usage.keyCount(), usage.tokenBytes(), usage.maxTokenBytes()))
            .orElse(null),
        node.getConnector().getSecurity().findCertificateExpiryTime().orElse(null));
  }

  static ResourceUsage.@Nullable Disk readDisk(Path volumeDirectory) {
    try {
      Path root = volumeDirectory.toRealPath();
      SizeVisitor sizes = new SizeVisitor(root);
      Files.walkFileTree(root, sizes);
      return new ResourceUsage.Disk(
          sizes.dataBytes,
          sizes.volumeBytes,
          root.toFile().getUsableSpace(),
          root.toFile().getTotalSpace());
    } catch (IOException _) {
      return null;
    }
  }

  private static ResourceUsage.@Nullable Memory readMemory() {
    try {
      Matcher resident = RESIDENT_KIB.matcher(Files.readString(Path.of("/proc/self/status")));
      Runtime runtime = Runtime.getRuntime();
      return resident.find()
          ? new ResourceUsage.Memory(
              Long.parseLong(resident.group(1)) << 10,
              runtime.totalMemory() - runtime.freeMemory(),
              runtime.maxMemory())
          : null;
    } catch (IOException _) {
      return null;
    }
  }

  /** Counts a file once, although a checkpoint has a hard link to it. */
  private static final class SizeVisitor extends SimpleFileVisitor<Path> {
    private final Path root;
    private final Set<Object> fileKeys = new HashSet<>();
    long dataBytes;
    long volumeBytes;

    SizeVisitor(Path root) {
      this.root = root;
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
      if (fileKeys.add(attributes.fileKey())) {
        volumeBytes += attributes.size();
      }
      if (STORE_FILES.matches(root.relativize(file))) {
        dataBytes += attributes.size();
      }
      return FileVisitResult.CONTINUE;
    }

    /** Compactions delete files at any time, and {@code lost+found} is unreadable. */
    @Override
    public FileVisitResult visitFileFailed(Path file, IOException failure) {
      return FileVisitResult.CONTINUE;
    }
  }
}
