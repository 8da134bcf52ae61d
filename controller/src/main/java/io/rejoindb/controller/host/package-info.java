/** Runs the controller against a real cluster and a hook program. */
package io.rejoindb.controller.host;
