// The views that list members: one group, and the result of a search.

import { createBadge, createElement, createFigures, createLink, createNote, createSection, createTable } from "./elements.js";
import { UNKNOWN, formatBytes, formatMillis, formatNumber, formatTime } from "./formats.js";
import { findHost, findLeader, getStateName } from "./groups.js";

const MAX_RESULT_COUNT = 100;

function createNameCell({ member }) {
  return [
    createElement("b", {}, member.name),
    createNote(member.address ? createLink({ search: findHost(member) }, member.address, { className: "muted" }) : "no address"),
  ];
}

function createStateCell({ group, member }) {
  return [createBadge(member.name === group.standby && member.state === "follower" ? "standby" : member.state), " ",
    member.speed?.slow_reason && createBadge("slow")];
}

function createReasonCell({ group, member }) {
  const lag = member.lag_entry_count;
  const expiryTime = member.usage?.certificate_expiry_time;
  return [
    member.speed?.slow_reason && createElement("b", {}, `It is slow: ${member.speed.slow_reason}. `),
    member.reason,
    member.state === "learner" && lag !== null &&
      createElement("progress", { max: Math.max(1, group.commit_index), value: group.commit_index - lag }),
    createNote([
      `Generation ${member.generation ?? UNKNOWN}`,
      lag > 0 && `${formatNumber(lag)} behind`,
      expiryTime && `certificate valid until ${formatTime(expiryTime)}`,
    ].filter(Boolean).join(" · ")),
  ];
}

/** A latency of 0 has not been measured. */
function createLatencyColumn(label, field) {
  return { label, className: "number", createCell: ({ member }) => formatMillis(member.speed?.latencies[field] / 1e6 || null) };
}

function createBytesColumn(label, findBytes) {
  return { label, className: "number", createCell: ({ member }) => formatBytes(member.usage && findBytes(member.usage)) };
}

const MEMBER_COLUMNS = [
  { label: "Member", className: "name", createCell: createNameCell },
  { label: "State", className: "state", createCell: createStateCell },
  { label: "Reason", className: "text", createCell: createReasonCell },
  createLatencyColumn("Sync", "sync_nanos"),
  createLatencyColumn("Round trip", "round_trip_nanos"),
  createLatencyColumn("CPU wait", "scheduling_nanos"),
  createBytesColumn("Volume", (usage) => usage.disk?.volume_bytes),
  createBytesColumn("Free disk", (usage) => usage.disk?.free_bytes),
  createBytesColumn("Memory", (usage) => usage.memory?.resident_bytes),
];

const GROUP_COLUMN = { label: "Group", createCell: ({ group }) => createLink({ group: group.id }, `Group ${group.id}`) };

const EVENT_COLUMNS = [
  { label: "Time", className: "muted", createCell: (event) => formatTime(event.time) },
  { label: "Member", createCell: (event) => event.member },
  { label: "Event", createCell: (event) => createElement("b", {}, event.kind.toLowerCase().replaceAll("_", " ")) },
  { label: "Detail", className: "text", createCell: (event) => event.detail },
];

const createBackLink = () => createLink({}, "← Overview", { className: "back" });

function createGroupFigures(group) {
  const traffic = group.traffic ?? {};
  const { keyspace, disk } = findLeader(group)?.usage ?? {};
  return createFigures([
    ["Write p99", formatMillis(traffic.write_p99_millis), `median ${formatMillis(traffic.write_p50_millis)}`],
    ["Read p99", formatMillis(traffic.read_p99_millis), `median ${formatMillis(traffic.read_p50_millis)}`],
    ["Writes/s", formatNumber(traffic.writes_per_second), `${formatBytes(keyspace?.token_bytes)} of tokens`],
    ["Reads/s", formatNumber(traffic.reads_per_second)],
    ["Errors/s", formatNumber(traffic.errors_per_second)],
    ["Keys", formatNumber(keyspace?.key_count), `${formatBytes(disk?.data_bytes)} flushed`],
  ]);
}

export function createGroupView(group, events) {
  const moves = group.moves.map((move) => ` · move with group ${move.peer}: ${move.step.toLowerCase()}`);
  return [
    createBackLink(),
    createSection([`Group ${group.id}`, createBadge(getStateName(group))],
      createElement("p", {}, group.reason),
      group.advice && createElement("p", { className: "advice" }, group.advice),
      group.loss_advice && createElement("p", { className: "advice command" }, group.loss_advice),
      createNote(`Slots ${group.slots}${moves.join("")} · term ${group.term || UNKNOWN} · commit index ${formatNumber(group.commit_index || null)} · ` +
        `${group.voter_count} proven data voters`)),
    createGroupFigures(group),
    createSection("Members", createTable("members", MEMBER_COLUMNS, group.members.map((member) => ({ group, member })))),
    createSection("Recent events", events ? createTable("events", EVENT_COLUMNS, events) : "Loading…"),
  ];
}

/** Matches a whole name or host if there is one, so that db1 does not also find db10. */
function findMembers(status, query) {
  const rows = status.groups.flatMap((group) => group.members.map((member) => ({ group, member })));
  const filterRows = (matches) => rows.filter(({ member }) =>
    [member.name, member.address, findHost(member)].some((text) => text && matches(text.toLowerCase())));
  const exactRows = filterRows((text) => text === query);
  return exactRows.length ? exactRows : filterRows((text) => text.includes(query));
}

export function createSearchView(status, text) {
  const rows = findMembers(status, text.trim().toLowerCase());
  return [
    createBackLink(),
    createSection(`${rows.length} ${rows.length === 1 ? "match" : "matches"} for “${text}”`,
      rows.length > 0 && createTable("members", [GROUP_COLUMN, ...MEMBER_COLUMNS], rows.slice(0, MAX_RESULT_COUNT)),
      rows.length > MAX_RESULT_COUNT && createNote(`Only the first ${MAX_RESULT_COUNT} are shown.`)),
  ];
}
