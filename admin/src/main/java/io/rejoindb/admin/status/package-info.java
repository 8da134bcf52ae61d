/** Derives the state of each group, and advice for an operator, from what processes report. */
package io.rejoindb.admin.status;
