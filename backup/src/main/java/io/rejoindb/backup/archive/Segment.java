package io.rejoindb.backup.archive;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The frames of the segment {@code file} up to the first invalid one, which {@code damage}
 * describes.
 *
 * @param lastFrameBehindDamage null unless a valid frame follows, which no interrupted append
 *     leaves
 */
public record Segment(
    Path file,
    List<ArchiveFrame> frames,
    @Nullable String damage,
    @Nullable ArchiveFrame lastFrameBehindDamage) {}
