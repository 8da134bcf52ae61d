# Temporary conditions at a start, and half-replaced files

## Problem

With DNS down for the first 8 s of a cold start, all processes of 0.1.0 exited with code 2, which the
systemd unit did not restart. One exception type stood for both "this value is wrong" and "this is not there yet".
Separately, a new `tls.crt` beside the old `tls.key` was a successful reload, because Netty parses each file alone.

## Every way to exit

| Condition | 0.1.0 | Now |
| --- | --- | --- |
| The own name does not resolve, or the IP address is not assigned | 2 | Waits, and resolves again: a stale record names the previous machine |
| The address file is missing, truncated or lacks the member | 2 | Waits |
| A secret or TLS file is missing | 2 | Waits |
| `bind` fails other than with `EADDRINUSE`, even for the HTTP port of a running process | 2 | Retries, except for `EACCES` |
| The port of a stale address belongs to another member | Waited forever | Rereads its address twice a second |
| The volume directory cannot be created or written | 4 | Waits |
| `cluster.toml` is missing | 2 | 75 |
| `cluster.toml` or a secret is invalid | 2 | 2, but systemd restarts it: it may have been half-written |

Exiting with a restartable code in every case would have been less code, but Kubernetes backs off for up to
five minutes. Waiting in every case would make a mistyped `--config` hang in a terminal.

An empty, writable mount point cannot be told from an empty volume. The protocol is safe with that, so it
stays a deployment rule.

## TLS files

Comparing the key with the certificate needs code for each key algorithm, and a PEM parser for the key. A
handshake between two engines in memory needs neither, and fails exactly when a peer's would. It misses one
thing: the JDK ignores the validity period of a directly trusted certificate, while OpenSSL clients do not. So
the trial trusts only the authorities that are valid now, and the server certificate's period is checked as well.

The stricter check would have stopped `backup` on a machine with an outdated copy of the certificate, which it
loaded but never used. It now reads only the authorities.

The address file is the only other reloaded file. A prefix of it is often valid, so a name that disappears keeps its last address.
