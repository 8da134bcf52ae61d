// node-redis has no timeout for a command that it has sent, and every further command restarts its
// socketTimeout. So this wrapper replaces the client when a command gets no reply.
import { createCluster } from 'redis';

const COMMAND_TIMEOUT_MILLIS = 2000;

/** Returns a function that runs `(cluster) => promise`. `seeds` is an array of `{host, port}`. */
export function createRunner(seeds) {
  let current;

  function connectCluster() {
    const cluster = createCluster({
      rootNodes: seeds.map((seed) => ({ socket: { ...seed, socketTimeout: 500 } })),
      defaults: { socket: { connectTimeout: 500 } },
      minimizeConnections: true,
    });
    cluster.on('error', () => {});
    return { cluster, connected: cluster.connect() };
  }

  function discardClient(client) {
    if (current === client) {
      current = undefined;
      client.cluster.destroy(); // Rejects its pending commands.
    }
  }

  return async function runCommand(sendCommand) {
    const client = (current ??= connectCluster());
    await client.connected.catch((error) => {
      discardClient(client);
      throw error;
    });
    const timer = setTimeout(discardClient, COMMAND_TIMEOUT_MILLIS, client);
    try {
      return await sendCommand(client.cluster);
    } finally {
      clearTimeout(timer);
    }
  };
}
