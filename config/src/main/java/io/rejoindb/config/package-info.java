/**
 * The files that describe a cluster: {@code cluster.toml}, the address file and the secrets.
 *
 * <p>{@link io.rejoindb.config.ClusterConfig#load} reads them and {@link
 * io.rejoindb.config.ConfigCreator} writes them.
 */
package io.rejoindb.config;
