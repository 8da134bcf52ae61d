package io.rejoindb.server.network;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.MemberAddress;
import java.util.List;

/** A frame of a consensus connection. */
sealed interface Frame {
  /**
   * All cores of the sender. It is the first frame on a connection, and is repeated on each change.
   *
   * @param version orders the lists, which may arrive over more than one connection
   */
  record CoreList(long version, List<HostedCore> cores) implements Frame {}

  /** The processes of the receiver's groups that the sender is connected to. */
  record AddressList(List<MemberAddress> addresses) implements Frame {}

  /** Asks for a {@link Pong} on the same connection. */
  record Ping() implements Frame {}

  /** Confirms that the sender receives on this connection. */
  record Pong() implements Frame {}

  /** Asks for a connection to the sender's advertised address, to check that address. */
  record AddressCheckRequest() implements Frame {}

  /** Asks the receiver to connect to the sender's client port. */
  record ClientPortRequest() implements Frame {}

  /** Answers a {@link ClientPortRequest}. */
  record ClientPortResult(boolean isOpen) implements Frame {}

  /** The fingerprint of each user's latest password at the sender. */
  record PasswordFingerprints(List<Integer> fingerprints) implements Frame {}

  /** A message from one of the sender's cores to one of the receiver's. */
  record CoreMessage(int senderNumber, int recipientNumber, Envelope envelope) implements Frame {}
}
