"""Observes what each role may do, and whether a secret appears in any output."""

from . import keys
from .resp import Connection

USERS = [None, "readonly", "application", "administrator"]


def list_resp_cases():
    """Returns pipelines, each with the least user whose last command may succeed."""
    key = keys.choose_key("access")
    write = ["SET", key, "x"]
    return [
        ([["GET", key]], "readonly"),
        ([["RJ.RANGE", key]], "readonly"),
        ([["SCAN", "0"]], "readonly"),
        ([["CLUSTER", "SLOTS"]], "readonly"),
        ([write], "application"),
        ([["GETEX", key, "PX", "1"]], "application"),
        ([["RJ.ONCE", key, key, *write]], "application"),
        ([["RJ.TXN", key, "DO", "3", *write]], "application"),
        ([["MULTI"], write, ["EXEC"]], "application"),
        ([["RESET"], ["GET", key]], None),
        ([["RJ.ONCE", key, "flush", "FLUSHALL"]], None),
        ([["RJ.TXN", key, "DO", "1", "FLUSHALL"]], None),
        ([["MULTI"], ["FLUSHDB"], ["EXEC"]], "administrator"),
        ([["FLUSHALL"]], "administrator"),
    ]


def observe_roles(injector):
    """Erases group 0, because the administrator's FLUSHALL must succeed."""
    cluster = injector.cluster
    leader = cluster.find_leader()
    for rank, user in enumerate(USERS):
        password = cluster.read_password(user) if user else "incorrect"
        for commands, least_user in list_resp_cases():
            connection = Connection(cluster.ports[leader], 10)
            connection.send_commands([["AUTH", password], *commands])
            replies = [connection.read_reply() for _ in range(len(commands) + 1)]
            connection.close()
            expected = least_user is not None and rank >= USERS.index(least_user)
            subject = f"{user} runs {commands}: {replies[-1]}"
            injector.record_observation(
                "roles", subject, expected, not isinstance(replies[-1], dict)
            )
        for path, body, least_user in [
            ("/v1/status", None, "readonly"),
            ("/v1/digest", b"", "administrator"),
            ("/v1/actions/force-recover?group=0", b"malformed", "administrator"),
        ]:
            status, _ = cluster.request_http(leader, path, password, body)
            expected = rank >= USERS.index(least_user)
            injector.record_observation("roles", f"{user} requests {path}", expected, status != 403)


def observe_secrets(injector, backup_directory):
    cluster = injector.cluster
    secrets = [cluster.read_password(user) for user in USERS[1:]]
    secrets.append((cluster.directory / "secrets" / "cluster.secret").read_text().strip())
    leader = cluster.find_leader()
    outputs = {
        path: cluster.request_http(leader, path, secrets[0])[1].encode()
        for path in ("/metrics", "/v1/status", "/v1/events")
    }
    for directory in (cluster.directory / "logs", backup_directory):
        paths = [path for path in directory.rglob("*") if path.is_file()]
        outputs[directory.name] = b"".join(path.read_bytes() for path in paths)
    for subject, output in outputs.items():
        has_secret = any(secret.encode() in output for secret in secrets)
        injector.record_observation("secrets", f"a secret is in {subject}", False, has_secret)
