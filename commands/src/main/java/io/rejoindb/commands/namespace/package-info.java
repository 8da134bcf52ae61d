/** Maps the keys of a client to those of a one-slot namespace, for gateways and for scripts. */
package io.rejoindb.commands.namespace;
