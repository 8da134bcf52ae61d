/**
 * Subscriptions to channels, for replicas and gateways. It is deterministic if its {@link
 * io.rejoindb.client.EngineHost} is. See docs/pubsub.md.
 */
package io.rejoindb.pubsub;
