"""Uses redis-py's search commands at the gateway in the first argument, in both protocols."""

import sys
import time

import redis
from redis.commands.search.field import NumericField, TagField
from redis.commands.search.index_definition import IndexDefinition, IndexType
from redis.commands.search.query import Query

host, port = sys.argv[1].rsplit(":", 1)
for protocol in (2, 3):
    client = redis.Redis(host, int(port), protocol=protocol, decode_responses=True, socket_timeout=None)
    index = client.ft("python")
    index.create_index(
        [TagField("state"), NumericField("due", sortable=True)],
        definition=IndexDefinition(prefix=["{a}", "{b}"], index_type=IndexType.HASH),
    )
    while int(index.info()["indexing"]):
        time.sleep(0.05)
    query = Query("@state:{new} @due:[-inf $now]").sort_by("due", asc=False).return_fields("due")
    result = index.search(query, {"now": 9})
    if protocol == 2:
        found = result.total, [(hit.id, hit.due) for hit in result.docs]
    else:
        found = result["total_results"], [(hit["id"], hit["extra_attributes"]["due"]) for hit in result["results"]]
    assert found == (2, [("{a}1", "5"), ("{b}2", "-1")]), found
    index.dropindex()
print("passed")
