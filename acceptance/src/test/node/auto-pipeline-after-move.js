// Usage: node auto-pipeline-after-move.js HOST:PORT
// Prints "ready". After a line on standard input, it increments the keys b and c with ioredis's
// auto-pipelining while an earlier pipeline runs and the slot map is refreshed. It prints the replies
// or the error.
import { once } from 'node:events';
import { setImmediate } from 'node:timers/promises';
import { Cluster } from 'ioredis';

const [host, port] = process.argv[2].split(':');
const cluster = new Cluster([{ host, port: Number(port) }], { enableAutoPipelining: true });
await cluster.get('b');
console.log('ready');
await once(process.stdin, 'data');

const [formerOwner] = cluster.slots[3300];
const sockets = cluster.nodes().flatMap((node) => node.stream ?? []);
sockets.forEach((socket) => socket.pause());
const firstCall = cluster.incr('b');
await setImmediate(); // The first pipeline is sent, and the next calls wait for its replies.
const calls = Promise.all([firstCall, cluster.incr('b'), cluster.incr('c')]);
while (cluster.slots[3300][0] === formerOwner) {
  await new Promise((resolve) => cluster.refreshSlotsCache(resolve));
}
sockets.forEach((socket) => socket.resume());
console.log(await calls.then(String, String));
