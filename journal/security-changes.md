# Security changes without a stop, and generated manifests

In 0.1.0 the cluster secret could not change, TLS needed a stop of the whole cluster, and a password needed two rolls.

## Secrets

The options were weighed on paper; only the last was built.

| Option | Verdict |
| --- | --- |
| Store the secrets in each group's log | Rejected. Peers need the secret before they have a log, and a rolled-back volume would bring back a revoked one. |
| Send a proof under each secret | Saves one of the three steps, but changes the handshake of both peer protocols. |
| Sign with the first line, accept either, reread the file | Chosen. No format changes, and the existing reload loop runs it. |

Closing the connections of a removed secret was not built. It would reconnect every peer of the site at once, which a
routine rotation does not need; after a leak, a rolling restart does it gradually.

An empty `password-hashes` used to be valid. With rereading, an overwrite in place would have refused every client for a moment,
so it is now a temporary error.

## TLS

A dialer that falls back to plain text would save a roll, but an attacker on the path could force the fallback. Instead the
listener accepts both (Netty's `OptionalSslHandler`), and the dialer follows its own setting. That takes three rolls.

## Kubernetes

A Helm chart would repeat the group count, names, ports and TLS setting of `cluster.toml`, so the command derives them.
The test uses a real API server instead of schema files: it also checks quantities, selectors, immutable fields and the restart job's rights.
The hook calls the API with `curl`, as `kubectl` in the image would have to follow the server's version.
