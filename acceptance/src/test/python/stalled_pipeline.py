"""Usage: python stalled_pipeline.py HOST:PORT

Prints "ready" and reads a line twice: for a move of the slot of "b", and for its return. In between,
both clients get a redirection from the first owner. It then prints two values: of a
blocking pipeline that started before the return and stalls behind each command, and of the calls of
one asyncio task on a pool of two connections.
"""

import asyncio
import string
import sys
import time

from redis.asyncio.cluster import RedisCluster as AsyncRedisCluster
from redis.cluster import RedisCluster
from redis.connection import Connection


def wait_for_change() -> None:
    print("ready", flush=True)
    sys.stdin.readline()


def append_in_stalled_pipeline(client: RedisCluster) -> str:
    send_packed_command = Connection.send_packed_command

    def send_with_stalls(connection: Connection, _chunks: list[bytes], *_: bool) -> None:
        Connection.send_packed_command = send_packed_command
        connection.send_command(*commands[0], check_health=False)
        wait_for_change()
        for command in commands[1:]:
            connection.send_command(*command, check_health=False)
            time.sleep(0.2)

    commands = [("APPEND", "b", digit) for digit in range(6)]
    pipeline = client.pipeline()
    for command in commands:
        pipeline.execute_command(*command)
    Connection.send_packed_command = send_with_stalls
    pipeline.execute()
    return client.get("b").decode()


async def run_clients(host: str, port: str) -> None:
    blocking_client = RedisCluster(host, int(port), reinitialize_steps=0)
    blocking_client.get("b")
    async with AsyncRedisCluster(host, int(port), reinitialize_steps=0) as client:
        await client.get("b")
        await asyncio.gather(client.get("b"), client.get("b"))
        wait_for_change()
        await client.delete("{b}letters")
        digits = append_in_stalled_pipeline(blocking_client)
        for letter in string.ascii_lowercase:
            await client.append("{b}letters", letter)
        print(digits, (await client.get("{b}letters")).decode(), flush=True)


asyncio.run(run_clients(*sys.argv[1].split(":")))
