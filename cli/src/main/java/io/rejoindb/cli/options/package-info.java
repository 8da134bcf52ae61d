/** Options that several commands share. */
package io.rejoindb.cli.options;
