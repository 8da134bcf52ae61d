/** Samples requests for the slow log, the hot keys and the traffic of each slot. */
package io.rejoindb.frontend.diagnostics;
