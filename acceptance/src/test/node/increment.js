// Usage: node increment.js HOST PORT
// Runs each "INCR key" line of standard input through ioredis, and prints the reply or the error.
import { createInterface } from 'node:readline';
import { Cluster } from 'ioredis';

const [host, port] = process.argv.slice(2);
const cluster = new Cluster([{ host, port: Number(port) }]);
cluster.on('error', (error) => console.log(`cluster error: ${error}`));

for await (const line of createInterface({ input: process.stdin })) {
  const key = line.split(' ')[1];
  console.log(String(await cluster.incr(key).catch((error) => error)));
}
cluster.disconnect();
