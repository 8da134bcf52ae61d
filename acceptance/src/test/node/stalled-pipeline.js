// Usage: node stalled-pipeline.js HOST:PORT
//
// Prints "ready". After a line of standard input, it sends a pipeline of ioredis that stalls behind
// each command until its reply arrives. The second one is too large. It prints the results, and
// that of a later call.
import { once } from 'node:events';
import { Cluster } from 'ioredis';

const [host, port] = process.argv[2].split(':');
const cluster = new Cluster([{ host, port: Number(port) }]);

/** Delays the bytes of each further command, as a network could, without changing their order. */
function stallBetweenCommands(socket) {
  const write = socket.write.bind(socket);
  let lastReply = Promise.resolve();
  socket.write = (data) => {
    for (const command of data.split(/(?=\*\d\r\n)/)) {
      lastReply = lastReply.then(() => {
        write(command);
        return once(socket, 'data');
      });
    }
  };
}

await cluster.get('b');
console.log('ready');
await once(process.stdin, 'data');

await cluster.del('b');
stallBetweenCommands(cluster.connectionPool.getInstanceByKey(cluster.slots[3300][0]).stream);
const results = await cluster.pipeline().incr('b').set('b', 'x'.repeat((8 << 20) + 1)).incr('b').incr('b').exec();
const codes = results.map(([error, value]) => error?.message.split(' ')[0] ?? value);
console.log(`${codes} then ${await cluster.incr('b')}`);
process.exit(0);
