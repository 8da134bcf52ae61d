// Usage: node node-redis-write-after-change.js HOST:PORT
// Prints "ready". After a line on standard input, it sets the key b with node-redis and its default
// options. It prints the reply, or that there was none within 5 s.
import { once } from 'node:events';
import { setTimeout } from 'node:timers/promises';
import { createCluster } from 'redis';

const cluster = createCluster({ rootNodes: [{ url: `redis://${process.argv[2]}` }] });
await cluster.connect();
await cluster.set('b', '1');
console.log('ready');
await once(process.stdin, 'data');

console.log(await Promise.race([cluster.set('b', '2'), setTimeout(5_000, 'no reply')]));
process.exit(0);
