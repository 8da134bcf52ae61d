/**
 * Client connections: RESP over TCP, for any back end.
 *
 * <p>{@code ClientPort} accepts connections. {@code ClientConnection} moves each command through
 * three stages on its event loop: {@code RequestReader} decodes it, the {@code Backend} turns it
 * into an exchange and answers that, and {@code ReplyWriter} sends the replies in order.
 */
package io.rejoindb.connection;
