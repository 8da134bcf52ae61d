"""Usage: python increment.py HOST:PORT...

Runs each "INCR key" line of standard input through redis-py, and prints the reply or the error.
The settings are those of docs/clients.md, unless REJOINDB_SHORT_TIMEOUTS is set.
"""

import os
import sys

from redis.backoff import ConstantBackoff
from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import RedisClusterException, RedisError
from redis.retry import Retry

seeds = [ClusterNode(host, int(port)) for host, port in (seed.split(":") for seed in sys.argv[1:])]
has_short_timeouts = "REJOINDB_SHORT_TIMEOUTS" in os.environ
options = {"socket_timeout": 2} if has_short_timeouts else {"socket_timeout": 3, "reinitialize_steps": 0}
client = RedisCluster(startup_nodes=seeds, dynamic_startup_nodes=False, socket_connect_timeout=0.5,
                      retry=Retry(ConstantBackoff(0.1), 3), **options)

for line in sys.stdin:
    try:
        print(client.incr(line.split()[1]), flush=True)
    except (RedisError, RedisClusterException) as error:
        print(repr(error), flush=True)
