// Usage: node node-redis-calls-after-move.js HOST:PORT
// Prints "ready". After a line on standard input, it increments the key b twice with node-redis,
// which reloads its slot map before it reads the first reply. It prints both replies.
import { subscribe } from 'node:diagnostics_channel';
import { once } from 'node:events';
import { createCluster } from 'redis';

const sockets = [];
subscribe('net.client.socket', ({ socket }) => sockets.push(socket));
const cluster = createCluster({
  rootNodes: [{ url: `redis://${process.argv[2]}` }],
  minimizeConnections: true,
});
await cluster.connect();
await cluster.get('b');
const sourceSocket = sockets.at(-1);
console.log('ready');
await once(process.stdin, 'data');

const redirectedRead = cluster.get('b');
await once(sourceSocket, 'data');
sourceSocket.pause(); // Simulates network latency to the source group.
const firstCall = cluster.incr('b');
await redirectedRead;
const secondCall = cluster.incr('b');
sourceSocket.resume();
console.log(String(await Promise.all([firstCall, secondCall])));
