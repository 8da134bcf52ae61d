package io.rejoindb.backup.archiver;

import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.consensus.model.ClusterId;
import java.time.InstantSource;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * What the archiver takes from its host.
 *
 * @param nanoClock a monotonic clock
 * @param progress receives one line at a time, from any thread
 */
public record ArchiverContext(
    BackupRepository repository,
    ClusterId clusterId,
    LongSupplier nanoClock,
    InstantSource wallClock,
    int maxSegmentBytes,
    Consumer<String> progress) {}
