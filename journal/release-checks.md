# Release checks of 0.3.0

A model that wrote none of the code ran these from fresh clones, with the native executable, on 8 of the 32 vCPUs of a VM whose load average was 45 to 120. Latencies are therefore no figures.

## Results

| Check | 8b283357 |
| --- | --- |
| The README's `cluster up` example, with a restart | Passed |
| The archive, with its checkout moved away: that example, and `demo` | Passed: 52 faults, 111,411 operations |
| A group on old copies that starts before its observers; two rollbacks beside an empty volume; a group without any log | Passed, and so did their controls |
| Rolling upgrade from 0.2.0 under its Java client: forward, back, forward, `finalize-upgrade`, a move and another roll | 747,164 operations, no violation, no failed request. 19,308 records were equal after a cold restart. |
| Data of 0.1.0, ad7e6fde and 0.2.0 | Equal |
| Valkey 8.0.1's tests at a gateway | 1,346 passed, 220 do not apply, none failed |
| 24 unmodified applications and libraries at a gateway with a namespace, such as BullMQ, Sidekiq, Celery, Redisson and Spring | All passed |

Each earlier build wrote 2,059 strings and hashes of up to 8 MiB, with expiry times and a token, and was killed. This build opened the volumes, also after `finalize-upgrade` and a move, and restored the backup both as a new cluster and into the live one.
For ad7e6fde and 0.2.0, it also restored two points of an archive that spans a move, and imported an export; 0.1.0 has neither. Every key, value and expiry time was compared with what the client had written, and on the volumes every version too.
