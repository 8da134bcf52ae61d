/** Keeps the requests of a connection in order across refusals and redirections. */
package io.rejoindb.frontend.pipeline;
