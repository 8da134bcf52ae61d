/**
 * The request path, as deterministic state machines. They have no thread, clock or blocking call of
 * their own: a host gives them {@link io.rejoindb.platform.concurrent.TaskLoop}s to run on, {@link
 * io.rejoindb.records.execution.session.Workers} for whatever may block or take long, and a {@link
 * io.rejoindb.store.state.RowStore}.
 */
package io.rejoindb.records.execution;
