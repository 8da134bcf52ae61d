/**
 * Client connections: RESP over TCP, with the Cluster protocol.
 *
 * <p>{@code ClientConnection} moves each request through three stages on its event loop. {@code
 * CommandInterpreter} answers connection commands and turns data commands into requests. {@code
 * RequestRouter} executes, holds or redirects those. {@code ReplyWriter} sends the replies in
 * order.
 */
package io.rejoindb.frontend;
