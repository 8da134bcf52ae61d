// Polls /status and renders it. Every value from the cluster is inserted as text, never as markup.

const REFRESH_INTERVAL_MS = 2000;
const MAX_PROBLEM_COUNT = 12;
// Worst first. The ids are CSS classes.
const SEVERITIES = [
  { id: "unavailable", label: "unavailable", matches: (group) => !group.available && !group.unknown },
  { id: "unknown", label: "unknown", matches: (group) => group.unknown },
  { id: "no-spare", label: "no spare voter", matches: (group) => group.spare_voter_count === 0 },
  { id: "degraded", label: "degraded", matches: (group) => !group.healthy },
  { id: "healthy", label: "healthy", matches: () => true },
];

let clusterStatus = null;
let eventsGroupId = null;

const getElement = (id) => document.getElementById(id);
const getSeverity = (group) => SEVERITIES.find((severity) => severity.matches(group));
const isProvenVoter = (member) => member.state === "leader" || member.state === "follower";

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createRow(...cells) {
  return createElement("tr", {}, ...cells.map((cell) => createElement("td", {}, cell)));
}

function createBadge(className, text) {
  return createElement("span", { className: `badge ${className}` }, text);
}

/** Leaves unchanged content in place, which preserves the focus and the text selection. */
function setContent(id, ...children) {
  const element = getElement(id);
  const replacement = element.cloneNode(false);
  replacement.append(...children);
  if (!element.isEqualNode(replacement)) element.replaceChildren(...replacement.childNodes);
}

async function fetchJson(path) {
  // location.origin omits a user and password in the page's URL, which fetch would reject.
  const response = await fetch(new URL(path, location.origin + location.pathname));
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function getSortedGroups() {
  const getRank = (group) => SEVERITIES.indexOf(getSeverity(group));
  return clusterStatus.groups.toSorted((a, b) => getRank(a) - getRank(b) || a.id - b.id);
}

function getSelectedGroup() {
  return clusterStatus.groups.find((group) => `#${group.id}` === location.hash) ?? getSortedGroups()[0];
}

function renderTotals() {
  setContent("cluster-name", clusterStatus.cluster);
  setContent("totals", ...SEVERITIES.map((severity) => {
    const groupCount = clusterStatus.groups.filter((group) => getSeverity(group) === severity).length;
    return createElement("li", {}, createBadge(groupCount ? severity.id : "", `${groupCount} ${severity.label}`));
  }));
}

function describeProblem(group) {
  if (group.waiting_for.length) return `waits for ${group.waiting_for.join(", ")}`;
  const members = group.members.filter((member) => !isProvenVoter(member));
  if (!group.available || !members.length) return group.reason;
  return members.map((member) => `${member.name} ${member.state}`).join(", ");
}

function renderProblems(groups) {
  const problems = groups.filter((group) => getSeverity(group).id !== "healthy");
  const items = problems.slice(0, MAX_PROBLEM_COUNT).map((group) =>
    createElement("li", {}, createElement("a", { href: `#${group.id}` },
      createBadge(getSeverity(group).id, `Group ${group.id}`), describeProblem(group))));
  const omittedCount = problems.length - items.length;
  if (omittedCount) items.push(createElement("li", {}, `and ${omittedCount} more`));
  setContent("problems", ...(items.length ? items : [createElement("li", {}, "None.")]));
}

function renderTiles(groups, selectedGroup) {
  setContent("groups", ...groups.map((group) => createElement("a", {
    href: `#${group.id}`,
    className: getSeverity(group).id,
    title: `Group ${group.id}: ${getSeverity(group).label}`,
    ariaCurrent: String(group === selectedGroup),
  }, String(group.id))));
}

function createLogCell(group, member) {
  if (member.lag_entry_count === null) return "–";
  if (member.state !== "learner" && member.lag_entry_count === 0) return "current";
  const value = group.commit_index - member.lag_entry_count;
  return createElement("label", {},
    createElement("progress", { max: Math.max(1, group.commit_index), value }),
    `${member.lag_entry_count.toLocaleString("en")} behind`);
}

function renderGroup(group) {
  const severity = getSeverity(group);
  getElement("detail").hidden = false;
  setContent("group-title", `Group ${group.id} `, createBadge(severity.id, severity.label));
  const moves = group.moves.map((move) => ` · move with group ${move.peer}: ${move.step.toLowerCase()}`);
  setContent("group-facts", `Slots ${group.slots}${moves.join("")} · term ${group.term} · commit index ` +
    `${group.commit_index.toLocaleString("en")} · ${group.voter_count} proven data voters`);
  setContent("group-reason", group.reason);
  setContent("group-advice", group.advice);
  setContent("members", ...group.members.map((member) => createRow(
    createElement("div", {}, member.name, createElement("small", {}, member.address ?? "no address")),
    createBadge(member.state, member.state),
    String(member.generation ?? "–"),
    createLogCell(group, member),
    member.reason)));
}

async function renderEvents(group) {
  if (eventsGroupId !== group.id) setContent("events");
  eventsGroupId = group.id;
  const events = await fetchJson(`groups/${group.id}/events`);
  if (eventsGroupId !== group.id) return;
  setContent("events", ...events.map((event) => createRow(
    new Date(event.time).toLocaleTimeString("en-GB"),
    event.member,
    event.kind.toLowerCase().replaceAll("_", " "),
    event.detail)));
}

async function renderPage() {
  const groups = getSortedGroups();
  const selectedGroup = getSelectedGroup();
  renderTotals();
  renderProblems(groups);
  renderTiles(groups, selectedGroup);
  renderGroup(selectedGroup);
  await renderEvents(selectedGroup);
}

function showError(error) {
  document.body.classList.add("stale");
  setContent("updated", `Out of date: ${error.message}`);
}

async function refreshPage() {
  try {
    clusterStatus = await fetchJson("status");
    await renderPage();
    document.body.classList.remove("stale");
    setContent("updated", `Updated ${new Date().toLocaleTimeString("en-GB")}`);
  } catch (error) {
    showError(error);
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

addEventListener("hashchange", () => clusterStatus && renderPage().catch(showError));
refreshPage();
