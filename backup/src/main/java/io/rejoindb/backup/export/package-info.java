/** Records into and out of a live cluster: export, import and the restore of selected records. */
package io.rejoindb.backup.export;
