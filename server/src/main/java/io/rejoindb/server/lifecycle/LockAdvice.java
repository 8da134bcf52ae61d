package io.rejoindb.server.lifecycle;

import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.identity.IdentityFiles;
import io.rejoindb.storage.identity.VolumeOwner;
import java.io.IOException;
import java.nio.file.Path;

/** Says whose a locked volume is, and therefore which of the two processes is misplaced. */
final class LockAdvice {
  private LockAdvice() {}

  static String describeOwner(Node node, Path directory) {
    try (LocalDisk disk = LocalDisk.openWithoutLock(directory)) {
      IdentityFiles files = IdentityFiles.read(disk);
      if (files == null) {
        return "it has no owner yet";
      }
      VolumeOwner owner = files.getIdentity().owner();
      if (owner.member().equals(node.getName())
          && owner.cluster().equals(node.getConfig().getClusterId())) {
        return "it is this member's own, so this process continues when the holder ends";
      }
      return "it belongs to "
          + owner
          + ", so leave the holder running, and restart this process on its own volume";
    } catch (IOException unreadable) {
      return "its owner is unknown: " + unreadable.getMessage();
    }
  }
}
