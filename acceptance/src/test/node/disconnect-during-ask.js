// Usage: node disconnect-during-ask.js HOST:PORT
// Prints "ready". After a line on standard input, it reads the key b from a follower with ioredis,
// and closes the connection that follows the ASK. It prints the number of unhandled rejections.
import { once } from 'node:events';
import { Cluster, Redis } from 'ioredis';

const cluster = new Cluster([`redis://${process.argv[2]}`], { scaleReads: 'slave' });
await cluster.incr('b');
console.log('ready');
await once(process.stdin, 'data');

let rejectionCount = 0;
process.on('unhandledRejection', () => rejectionCount++);
let hasDisconnected = false;
const sendAsking = Redis.prototype.asking;
Redis.prototype.asking = function () {
  const reply = sendAsking.call(this);
  if (!hasDisconnected) {
    hasDisconnected = true;
    this.stream.destroy();
  }
  return reply;
};
await Promise.allSettled([cluster.get('b')]);
await new Promise(setImmediate);
console.log(hasDisconnected ? String(rejectionCount) : 'no ASK');
