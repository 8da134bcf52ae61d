package io.rejoindb.config;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configured address of each name: from the address file, else from the DNS template. Hosts are
 * not resolved. Thread-safe; only opening and reloading touch the disk.
 */
public final class AddressBook implements MemberDirectory {
  private static final String NAME_PLACEHOLDER = "{name}";

  private record FileVersion(@Nullable Object fileKey, FileTime modifiedTime, long size) {}

  private final ClusterConfig config;
  private final @Nullable Path file;
  private final String template;
  private volatile ClusterLayout layout;
  private volatile Map<MemberName, Address> listedAddresses = Map.of();
  private volatile Map<GroupId, List<MemberName>> listedMembersByGroup = new ConcurrentHashMap<>();

  /** Includes the names that the file no longer lists, because it may be incompletely written. */
  private final Map<MemberName, Address> lastListedAddresses = new ConcurrentHashMap<>();

  private final Map<GroupId, Set<MemberName>> replacementNames = new ConcurrentHashMap<>();

  private @Nullable FileVersion loadedVersion;
  private @Nullable FileVersion loadedChangesVersion;

  private AddressBook(ClusterConfig config, @Nullable Path file) {
    this.config = config;
    this.layout = config.getLayout();
    this.file = file;
    this.template = config.get(Settings.ADDRESS_TEMPLATE);
  }

  /**
   * Reads the addresses of {@code config}.
   *
   * @param overrideFile the address file to use instead of the configured one, or null
   */
  public static AddressBook open(ClusterConfig config, @Nullable Path overrideFile) {
    Path file = overrideFile != null ? overrideFile : config.findAddressFile().orElse(null);
    var book = new AddressBook(config, file);
    book.reload();
    return book;
  }

  /** Returns the layout as of the last {@link #reloadLayout}. */
  public ClusterLayout getLayout() {
    return layout;
  }

  /** Rereads the group changes if they were modified, and returns whether the layout changed. */
  public synchronized boolean reloadLayout() {
    FileVersion version = readVersion(config.getGroupChangesFile());
    ClusterLayout previousLayout = layout;
    if (version != null && !version.equals(loadedChangesVersion)) {
      layout = config.readCurrentLayout();
      loadedChangesVersion = version;
    }
    return !layout.equals(previousLayout);
  }

  public boolean hasFile() {
    return file != null;
  }

  /** Adds those of {@code names} that are not in the layout to {@link #listReplacementNames}. */
  public void addReplacementNames(Collection<MemberName> names) {
    for (MemberName name : names) {
      layout
          .parseGroup(name)
          .filter(group -> !layout.getMembers(group).contains(name))
          .ifPresent(group ->
              replacementNames
                  .computeIfAbsent(group, _ -> new ConcurrentSkipListSet<>())
                  .add(name));
    }
  }

  /** Includes every name that the file has listed since this book was opened. */
  @Override
  public List<MemberName> listReplacementNames(GroupId group) {
    return List.copyOf(replacementNames.getOrDefault(group, Set.of()));
  }

  @Override
  public Optional<Address> findAddress(MemberName name) {
    if (template.isEmpty()) {
      return Optional.ofNullable(lastListedAddresses.get(name));
    }
    Address address = listedAddresses.get(name);
    return address != null
        ? Optional.of(address)
        : Optional.of(Ports.parseAddress(template.replace(NAME_PLACEHOLDER, name.value())));
  }

  /** Returns whether the file lists {@code name}. The template gives an address to any name. */
  public boolean isListed(MemberName name) {
    return listedAddresses.containsKey(name);
  }

  /** Returns the known addresses of the layout's processes and of every other listed name. */
  public Map<MemberName, Address> getAddresses() {
    Map<MemberName, Address> addresses = new LinkedHashMap<>();
    for (MemberName name : layout.getAllProcesses()) {
      findAddress(name).ifPresent(address -> addresses.put(name, address));
    }
    addresses.putAll(listedAddresses);
    return addresses;
  }

  /**
   * Returns the data members of {@code group} that the file lists. Those of the layout count too,
   * because {@code replace-member} can add them again.
   */
  public List<MemberName> listAddedMembers(GroupId group) {
    return listedMembersByGroup.computeIfAbsent(
        group,
        id ->
            Stream.concat(layout.getMembers(id).stream(), listReplacementNames(id).stream())
                .filter(this::isListed)
                .toList());
  }

  /**
   * Rereads the address file if it was modified, and returns whether an address changed.
   *
   * @throws ConfigException if the file is missing or invalid; the last addresses remain in use
   */
  public synchronized boolean reload() {
    if (file == null) {
      return false;
    }
    FileVersion version = readVersion(file);
    if (version != null && version.equals(loadedVersion)) {
      return false;
    }
    Map<MemberName, Address> previousAddresses = listedAddresses;
    listedAddresses = AddressFile.readAddresses(file);
    lastListedAddresses.putAll(listedAddresses);
    addReplacementNames(listedAddresses.keySet());
    listedMembersByGroup = new ConcurrentHashMap<>();
    loadedVersion = version;
    return !listedAddresses.equals(previousAddresses);
  }

  static String checkTemplate(String template) {
    if (!template.isEmpty()) {
      if (!template.contains(NAME_PLACEHOLDER)) {
        throw new IllegalArgumentException("expected {name} in \"" + template + "\"");
      }
      Ports.parseAddress(template.replace(NAME_PLACEHOLDER, "name"));
    }
    return template;
  }

  private static @Nullable FileVersion readVersion(Path file) {
    if (!Files.exists(file)) {
      return null;
    }
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return new FileVersion(
          attributes.fileKey(), attributes.lastModifiedTime(), attributes.size());
    } catch (IOException e) {
      return null; // Reading the file reports the cause.
    }
  }
}
