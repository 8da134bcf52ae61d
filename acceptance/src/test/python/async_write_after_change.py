"""Usage: python async_write_after_change.py HOST:PORT

Sets a key through redis-py's asyncio client, and prints "ready". After a line of standard input,
which follows a change of the cluster, it prints "OK" once a write succeeds, or the last error.
"""

import asyncio
import sys

from redis.asyncio.cluster import RedisCluster
from redis.exceptions import RedisError

MAX_ATTEMPT_COUNT = 10


async def retry_write(client: RedisCluster) -> str:
    last_error = ""
    for _ in range(MAX_ATTEMPT_COUNT):
        try:
            await client.set("b", 2)
            return "OK"
        except RedisError as error:
            last_error = repr(error)
            await asyncio.sleep(0.5)
    return last_error


async def run_client(host: str, port: str) -> None:
    async with RedisCluster(host, int(port), reinitialize_steps=0) as client:
        await client.set("b", 1)
        print("ready", flush=True)
        await asyncio.to_thread(sys.stdin.readline)
        print(await retry_write(client), flush=True)


asyncio.run(run_client(*sys.argv[1].split(":")))
