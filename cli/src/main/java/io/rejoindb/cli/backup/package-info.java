/** The commands that back up, archive, restore, export and import. */
package io.rejoindb.cli.backup;
