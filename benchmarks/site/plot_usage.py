"""Plots a replica's mean usage against the number of groups, from reports of `summarize.py usage`."""

import argparse
import json
from pathlib import Path

TITLES = {
    "cores": "Cores",
    "memory_mib": "Memory, MiB",
    "socket_count": "Sockets",
    "gossip_bytes_per_second": "Gossip, bytes/s",
}
PANEL_WIDTH, BAR_PITCH, BAR_WIDTH, BAR_HEIGHT, BASELINE = 225, 48, 32, 110, 160


def draw_panel(left, title, values_by_label):
    yield f"<text x='{left + 20}' y='20' font-size='14'>{title}</text>"
    for index, (label, value) in enumerate(values_by_label.items()):
        x = left + 20 + index * BAR_PITCH
        height = round(BAR_HEIGHT * value / (max(values_by_label.values()) or 1))
        center = f"x='{x + BAR_WIDTH // 2}' text-anchor='middle'"
        yield f"<rect x='{x}' y='{BASELINE - height}' width='{BAR_WIDTH}' height='{height}' fill='#08519c'/>"
        yield f"<text {center} y='{BASELINE - height - 5}'>{round(value) if value >= 10 else value}</text>"
        yield f"<text {center} y='{BASELINE + 16}'>{label}</text>"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("files", nargs="+", type=Path, help="up to four reports, each named GROUP_COUNT.json")
reports = {int(file.stem): json.loads(file.read_text())["replica"] for file in parser.parse_args().files}
width = PANEL_WIDTH * len(TITLES)
print(f"<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {width} 205' font-family='sans-serif' font-size='12'>")
print("<rect width='100%' height='100%' fill='white'/>")
for panel_index, (field, panel_title) in enumerate(TITLES.items()):
    means = {group_count: report[field]["mean"] for group_count, report in sorted(reports.items())}
    print(*draw_panel(panel_index * PANEL_WIDTH, panel_title, means), sep="\n")
print(f"<text x='{width // 2}' y='198' text-anchor='middle'>Groups</text></svg>")
