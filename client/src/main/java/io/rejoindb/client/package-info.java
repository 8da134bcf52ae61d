/**
 * The Java client. Build a {@link io.rejoindb.client.RejoinClient}, and pass it commands from
 * {@link io.rejoindb.client.Commands} and {@link io.rejoindb.client.Transaction}.
 */
package io.rejoindb.client;
