// The overview: totals, problems, and the ranking of the groups.

import { createBadge, createElement, createFigures, createLink, createNote, createSection, createTable, getStateClass } from "./elements.js";
import { UNKNOWN, formatBytes, formatMillis, formatNumber } from "./formats.js";
import { GROUP_STATES, findHost, findLeader, getStateIndex, getStateName } from "./groups.js";

const MAX_PROBLEM_COUNT = 6;
const MAX_GROUP_COUNT = 25;

function createNumberColumn(sort, label, findValue, formatValue, className = "") {
  return {
    sort,
    label,
    className: `number ${className}`,
    getRank: (group) => -(findValue(group) ?? -1),
    createCell: (group) => formatValue(findValue(group)),
  };
}

function createLeaderCell(group) {
  const host = findHost(findLeader(group));
  return [group.leader ?? UNKNOWN, " ", host && createLink({ search: host }, host, { className: "muted" })];
}

const COLUMNS = [
  { sort: "id", label: "Group", getRank: (group) => group.id, createCell: (group) => createLink({ group: group.id }, `Group ${group.id}`) },
  { sort: "state", label: "State", className: "state", getRank: getStateIndex, createCell: (group) => createBadge(getStateName(group)) },
  { label: "Leader", className: "leader-name", createCell: createLeaderCell },
  { label: "Standby", className: "optional", createCell: (group) => group.standby ?? UNKNOWN },
  createNumberColumn("write-p99", "Write p99", (group) => group.traffic?.write_p99_millis, formatMillis),
  createNumberColumn("read-p99", "Read p99", (group) => group.traffic?.read_p99_millis, formatMillis),
  createNumberColumn("writes", "Writes/s", (group) => group.traffic?.writes_per_second, formatNumber),
  createNumberColumn("reads", "Reads/s", (group) => group.traffic?.reads_per_second, formatNumber),
  createNumberColumn("errors", "Errors/s", (group) => group.traffic?.errors_per_second, formatNumber),
  createNumberColumn("volume", "Volume", (group) => findLeader(group)?.usage?.disk?.volume_bytes, formatBytes, "optional"),
];

const findColumn = (sort) => COLUMNS.find((column) => column.getRank && column.sort === sort);

function sortGroups(groups, column) {
  const tieBreaker = findColumn("write-p99");
  return groups.toSorted((a, b) => column.getRank(a) - column.getRank(b) || tieBreaker.getRank(a) - tieBreaker.getRank(b));
}

/** Returns null if no group has a value. */
function sumGroups(groups, findValue) {
  return groups.map(findValue).filter((value) => value != null).reduce((sum, value) => sum + value, null);
}

function createTotals({ groups, available_group_count }) {
  const measuredCount = groups.filter((group) => group.traffic).length;
  const createRateFigure = (label, field) => [label, formatNumber(sumGroups(groups, (group) => group.traffic?.[field])),
    measuredCount < groups.length && `in ${measuredCount} measured of ${groups.length} groups`];
  const createWorstFigure = (label, column) => {
    const group = sortGroups(groups, column)[0];
    const value = column.createCell(group);
    return [label, value, value !== UNKNOWN && createLink({ group: group.id }, `Group ${group.id}`)];
  };
  return createFigures([
    ["Groups serving", `${available_group_count} of ${groups.length}`],
    createWorstFigure("Worst write p99", findColumn("write-p99")),
    createWorstFigure("Worst read p99", findColumn("read-p99")),
    createRateFigure("Writes/s", "writes_per_second"),
    createRateFigure("Reads/s", "reads_per_second"),
    createRateFigure("Errors/s", "errors_per_second"),
  ]);
}

/** Returns the items to show, and a link to all of them, which sets the parameter `name`. */
function truncateList(items, maxCount, parameters, name) {
  if (parameters[name] === "all" || items.length <= maxCount) return [items, null];
  return [items.slice(0, maxCount), createLink({ ...parameters, [name]: "all" }, `Show all ${items.length} ${name}`, { className: "more" })];
}

function getProblemTarget({ groups, members, host }) {
  if (groups.length > 1 && members.length === 1) return { search: members[0] };
  return groups.length > 1 && host ? { search: host } : { group: groups[0] };
}

function createProblems(allProblems, parameters) {
  const [problems, link] = truncateList(allProblems, MAX_PROBLEM_COUNT, parameters, "problems");
  const items = problems.map((problem) => createElement("li", {},
    createBadge(problem.kind.toLowerCase().replaceAll("_", " ")), " ",
    createLink(getProblemTarget(problem), problem.subject),
    createElement("p", {}, problem.reason)));
  return createSection("Problems", items.length ? createElement("ul", { id: "problems" }, items) : "None.", link);
}

function createTiles(groups) {
  const groupsByState = Map.groupBy(groups, getStateName);
  return createSection("All groups",
    createElement("p", { className: "legend" }, GROUP_STATES.filter(({ name }) => groupsByState.has(name))
      .map(({ name }) => createBadge(name, `${groupsByState.get(name).length} ${name}`))),
    createElement("nav", { id: "tiles", ariaLabel: "Groups" }, groups.map((group) =>
      createLink({ group: group.id }, String(group.id), {
        className: getStateClass(getStateName(group)),
        title: `Group ${group.id}: ${getStateName(group)}`,
      }))));
}

function createRanking(allGroups, parameters) {
  const sortColumn = findColumn(parameters.sort) ?? findColumn("state");
  const [groups, link] = truncateList(sortGroups(allGroups, sortColumn), MAX_GROUP_COUNT, parameters, "groups");
  const columns = COLUMNS.map((column) => ({
    ...column,
    header: column.sort && createLink({ ...parameters, sort: column.sort }, column.label, { ariaCurrent: String(column === sortColumn) }),
  }));
  return createSection(["Ranking", createNote("Traffic of the last 10 to 15 s")], createTable("ranking", columns, groups), link);
}

export function createOverview(status, parameters) {
  return [
    createTotals(status),
    createElement("div", { className: "columns" }, createProblems(status.problems, parameters), createTiles(status.groups)),
    createRanking(status.groups, parameters),
  ];
}
