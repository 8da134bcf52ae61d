/** The commands that create a configuration, a placement or a local cluster. */
package io.rejoindb.cli.setup;
