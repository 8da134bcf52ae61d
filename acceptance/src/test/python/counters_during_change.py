"""Usage: python counters_during_change.py HOST:PORT

Increments counters through redis-py's asyncio client, with retries, singly and in pipelines, and
prints "ready". After a line of standard input, it prints "OK" or the first wrong result.
"""

import asyncio
import sys

from redis.asyncio.cluster import RedisCluster
from redis.asyncio.retry import Retry
from redis.backoff import ConstantBackoff

CALLER_COUNT = 8
PIPELINE_LENGTH = 4


async def check_counter(client: RedisCluster, key: str, length: int, change: asyncio.Task) -> str | None:
    last_value = 0
    while not change.done():
        if length == 1:
            values = [await client.incr(key)]
        else:
            pipeline = client.pipeline()
            for _ in range(length):
                pipeline.incr(key)
            values = await pipeline.execute()
        if values != list(range(last_value + 1, last_value + 1 + length)):
            return f"{key} got {values} after {last_value}"
        last_value = values[-1]
    return None


async def run_client(host: str, port: str) -> None:
    async with RedisCluster(host, int(port), reinitialize_steps=0, retry=Retry(ConstantBackoff(0.1), 3)) as client:
        print("ready", flush=True)
        change = asyncio.create_task(asyncio.to_thread(sys.stdin.readline))
        results = await asyncio.gather(
            *(check_counter(client, f"{{b}}{length}-{index}", length, change)
              for length in (1, PIPELINE_LENGTH) for index in range(CALLER_COUNT)),
            return_exceptions=True)
        print(next((repr(result) for result in results if result), "OK"), flush=True)


asyncio.run(run_client(*sys.argv[1].split(":")))
