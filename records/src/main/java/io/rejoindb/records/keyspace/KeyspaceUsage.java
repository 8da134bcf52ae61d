package io.rejoindb.records.keyspace;

import io.rejoindb.store.RowReader;

/**
 * The size of a keyspace, for monitoring.
 *
 * @param tokenBytes the tokens and results of the present token window
 * @param maxTokenBytes the value of {@code tokenBytes} from which new tokens are refused
 */
public record KeyspaceUsage(long keyCount, long tokenBytes, long maxTokenBytes) {
  public static KeyspaceUsage readUsage(RowReader rows, TokenPolicy policy) {
    KeyspaceMetadata metadata = KeyspaceMetadata.read(rows);
    return new KeyspaceUsage(
        metadata.keyCount, metadata.tokenGenerationBytes, policy.maxBytesPerWindow());
  }
}
