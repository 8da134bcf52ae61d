package io.rejoindb.records;

import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.store.RocksStateStore;

/** The parts of the record service that live as long as one serving session. */
record ActiveSession(
    ServingSession session,
    RocksStateStore store,
    WriteExecutor executor,
    ReadBarrier barrier,
    Prefetcher readPrefetcher) {}
