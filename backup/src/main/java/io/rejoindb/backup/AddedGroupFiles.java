package io.rejoindb.backup;

import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * An empty file {@code archive/CLUSTER.added-GROUP} for each added group in the archiver's
 * configuration. It is the only record of a group that has never answered the archiver.
 */
record AddedGroupFiles(Path backups, ClusterId clusterId) {
  /** Durably creates the missing files of {@code groups}. */
  void recordGroups(List<GroupId> groups) throws IOException {
    for (GroupId group : groups) {
      Path file = getDirectory().resolve(getPrefix() + group);
      if (!Files.exists(file)) {
        Files.write(file, new byte[0]);
        TextFiles.syncDirectory(getDirectory());
      }
    }
  }

  List<GroupId> listGroups() throws IOException {
    return GroupArchive.listChildren(getDirectory(), getPrefix() + "[0-9]{1,5}").stream()
        .map(file -> file.getFileName().toString().substring(getPrefix().length()))
        .map(id -> new GroupId(Integer.parseInt(id)))
        .toList();
  }

  private Path getDirectory() {
    return backups.resolve(GroupArchive.DIRECTORY_NAME);
  }

  private String getPrefix() {
    return clusterId.value() + ".added-";
  }
}
