// Usage: node unawaited-calls-after-move.js HOST:PORT
// Prints "ready". After a line on standard input, it increments the key b twice with ioredis, which
// refreshes its slot map before it reads the first reply. It prints both replies.
import { once } from 'node:events';
import { Cluster } from 'ioredis';

const cluster = new Cluster([`redis://${process.argv[2]}`]);
await cluster.get('b');
console.log('ready');
await once(process.stdin, 'data');

const sockets = cluster.nodes().flatMap((node) => node.stream ?? []);
sockets.forEach((socket) => socket.pause());
const firstCall = cluster.incr('b');
await new Promise((resolve) => cluster.refreshSlotsCache(resolve));
const secondCall = cluster.incr('b');
sockets.forEach((socket) => socket.resume());
console.log(String(await Promise.all([firstCall, secondCall])));
