// Usage: node unawaited-calls-after-move.js HOST:PORT
// Prints "ready". After a line on standard input, it increments the key b twice with ioredis, which
// refreshes its slot map while the first call is in transit. It prints both replies.
import { once } from 'node:events';
import { Cluster } from 'ioredis';

const cluster = new Cluster([`redis://${process.argv[2]}`]);
await cluster.get('b');
console.log('ready');
await once(process.stdin, 'data');

const [formerOwner] = cluster.slots[3300];
const socket = cluster.connectionPool.getInstanceByKey(formerOwner).stream;
socket.cork();
const firstCall = cluster.incr('b');
while (cluster.slots[3300][0] === formerOwner) {
  await new Promise((resolve) => cluster.refreshSlotsCache(resolve));
}
const secondResult = await cluster.incr('b');
socket.uncork();
console.log(`${await firstCall},${secondResult}`);
