/**
 * The client port of a replica, with the Cluster protocol.
 *
 * <p>{@code ReplicaBackend} is the back end of each connection. Its {@code CommandInterpreter}
 * answers local commands and turns data commands into requests. {@code RequestRouter} executes,
 * holds or redirects those, and {@code PipelineOrder} keeps them from passing a refused one.
 */
package io.rejoindb.frontend;
