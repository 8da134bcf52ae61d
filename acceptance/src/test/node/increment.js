// Usage: node increment.js ioredis|node-redis HOST:PORT...
// Runs each "INCR key" line of standard input as it arrives, and prints the reply or the error.
// The settings are those of docs/clients.md, unless REJOINDB_SHORT_TIMEOUTS is set.
import { createInterface } from 'node:readline';
import { Cluster } from 'ioredis';
import { createRunner } from './node-redis-runner.js';

const [library, ...addresses] = process.argv.slice(2);
const seeds = addresses
  .map((address) => address.split(':'))
  .map(([host, port]) => ({ host, port: Number(port) }));

function connectIoredis() {
  const socketTimeout = process.env.REJOINDB_SHORT_TIMEOUTS ? 2000 : 3000;
  const cluster = new Cluster(seeds, {
    slotsRefreshInterval: 1000,
    redisOptions: { connectTimeout: 500, socketTimeout },
  });
  cluster.on('error', () => {});
  // ioredis returns to its seeds only when it reconnects.
  const timer = setInterval(() => cluster.status === 'ready' && cluster.disconnect(true), socketTimeout + 1000);
  cluster.on('refresh', () => timer.refresh());
  return (key) => cluster.incr(key);
}

function connectNodeRedis() {
  const runCommand = createRunner(seeds);
  return (key) => runCommand((cluster) => cluster.incr(key));
}

const incrementCounter = { ioredis: connectIoredis, 'node-redis': connectNodeRedis }[library]();
for await (const line of createInterface({ input: process.stdin })) {
  incrementCounter(line.split(' ')[1])
    .catch((error) => error)
    .then((result) => console.log(String(result)));
}
process.exit();
