package io.rejoindb.testbed.cluster;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The volume on which each name starts next. Like a real scheduler, it attaches directories to
 * names without knowing what they hold. The volume is {@code NAME}, unless the symbolic link {@code
 * NAME.attached} points to another.
 */
public final class Volumes {
  private final Path directory;

  Volumes(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  public Path getVolume(MemberName name) throws IOException {
    Path link = getLink(name);
    return directory.resolve(
        Files.isSymbolicLink(link) ? Files.readSymbolicLink(link) : Path.of(name.value()));
  }

  /** Attaches {@code volume} to {@code name}, and returns the volume that it had. */
  public Path attachVolume(MemberName name, Path volume) throws IOException {
    Path previousVolume = getVolume(name);
    Files.deleteIfExists(getLink(name));
    Files.createSymbolicLink(getLink(name), volume);
    return previousVolume;
  }

  public void swapVolumes(MemberName first, MemberName second) throws IOException {
    attachVolume(first, attachVolume(second, getVolume(first)));
  }

  public Path createEmptyVolume(MemberName name) throws IOException {
    return Files.createTempDirectory(directory, name + ".");
  }

  /** Returns a crash-consistent copy of a process's volume. A live process pauses meanwhile. */
  public Path copyVolume(ServerProcess process) throws IOException, InterruptedException {
    process.pause();
    try {
      return copyIdleVolume(process.getName(), process.getVolume());
    } finally {
      process.resume();
    }
  }

  /** Returns a copy, for {@code name}, of a volume that no process is writing. */
  public Path copyIdleVolume(MemberName name, Path volume) throws IOException {
    Path copy = createEmptyVolume(name);
    Files.delete(copy);
    Directories.copyTree(volume, copy);
    return copy;
  }

  private Path getLink(MemberName name) {
    return directory.resolve(name + ".attached");
  }
}
