package io.rejoindb.testbed.cluster;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How this machine runs its processes.
 *
 * @param directory holds {@code volumes/} and {@code logs/}
 * @param host only names whose address has this host run here; null for all names
 * @param proxiedGroupCount the number of groups, from group 0, that run behind proxies (with their
 *     witnesses) so that their links can be cut. A proxy adds a hop to every message.
 */
public record LocalOptions(
    Launcher launcher, Path directory, @Nullable String host, int proxiedGroupCount) {

  /** Returns options that run every name, without proxies. */
  public static LocalOptions create(Launcher launcher, Path directory) {
    return new LocalOptions(launcher, directory, null, 0);
  }

  public LocalOptions withProxiedGroups(int groupCount) {
    return new LocalOptions(launcher, directory, host, groupCount);
  }
}
