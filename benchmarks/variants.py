#!/usr/bin/env python3
"""Experiment: runs `bench` while all servers switch between X_VARIANTS, and compares those."""
import collections, csv, json, os, subprocess, sys, tempfile, time
variants = os.environ["X_VARIANTS"].split(",")
directory = tempfile.mkdtemp(dir="/var/tmp")
os.environ["X_CLEAN_FILE"] = os.path.abspath("LICENSE")
def read_counters():
    cpu = [int(x) for x in open("/proc/stat").readline().split()[1:]]
    disk = [int(x) for x in open("/sys/block/vda/stat").read().split()]
    return [(sum(cpu[:3]) + cpu[5] + cpu[6]) / 100, cpu[7] / 100, disk[4] / 1000, disk[6] / 2048]
with open(directory + "/out", "w") as output:
    bench = subprocess.Popen(["./rejoindb", "bench", "--json", "--measurements", directory + "/m"] + sys.argv[1:], stdout=output)
counters = {}
while bench.poll() is None:
    time.sleep(1 - time.time() % 1 + 0.001)
    counters[int(time.time())] = read_counters()
text = open(directory + "/out").read()
report = json.loads(text[text.index("{"):])
subprocess.run(["./rejoindb", "merge", "--timeline", directory + "/t", directory + "/m"], stdout=subprocess.DEVNULL)
slots = collections.defaultdict(list)
for row in list(csv.reader(open(directory + "/t")))[1:]:
    start, latency = float(row[1]) / 1000, float(row[2])
    if start % 1 > 0.2:
        slots[int(start)].append(latency)
def get_percentile(values, share):
    return sorted(values)[int(len(values) * share)]
print({key: report.get(key) for key in ("failed_request_count", "violation_count", "worst_group_write_p99_ms", "cores_per_group", "write_p50_ms", "read_p50_ms", "read_p99_ms")})
for index, variant in enumerate(variants):
    own = [slot for slot in sorted(slots)[1:-1] if slot % len(variants) == index]
    values = [value for slot in own for value in slots[slot]]
    rates = [sum(counters[slot + 1][i] - counters[slot][i] for slot in own) / len(own) for i in range(4)]
    print(variant, "p50 %.1f p99 %.1f p999 %.0f" % tuple(get_percentile(values, share) for share in (0.5, 0.99, 0.999)),
          "cpu %.1f steal %.1f kw %.0f MiB %.0f" % tuple(rates), "slot p99 quartiles", [round(get_percentile([get_percentile(slots[slot], 0.99) for slot in own], share)) for share in (0.25, 0.5, 0.75)])
