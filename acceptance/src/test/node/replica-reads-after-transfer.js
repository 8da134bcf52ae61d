// Usage: node replica-reads-after-transfer.js HOST:PORT
// Prints "ready". After a line on standard input, it sends a pipeline of ioredis with replica reads,
// in which a GET follows each INCR. It prints whether each GET has returned the value of its INCR.
import { once } from 'node:events';
import { Cluster } from 'ioredis';

const cluster = new Cluster([`redis://${process.argv[2]}`], { scaleReads: 'slave' });
await cluster.del('b');
console.log('ready');
await once(process.stdin, 'data');

const commands = Array.from({ length: 40 }, () => [['incr', 'b'], ['get', 'b']]).flat();
const results = await cluster.pipeline(commands).exec();
const isOrdered = results.every(([, value], index) => Number(value) === Math.floor(index / 2) + 1);
console.log(isOrdered ? 'ordered' : `reordered: ${results}`);
process.exit(0);
