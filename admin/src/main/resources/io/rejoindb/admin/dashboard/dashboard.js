// Polls the server, and renders the view that the URL's fragment selects.

import { createSection, updateChildren } from "./elements.js";
import { formatTime } from "./formats.js";
import { createGroupView, createSearchView } from "./members.js";
import { createOverview } from "./overview.js";

const REFRESH_INTERVAL_MS = 2000;
const MAX_STATUS_AGE_MS = 7000;
const FETCH_TIMEOUT_MS = 30000;

let clusterStatus = null;
let latestEvents = { groupId: null, events: [] };
let outdatedTimer = null;

const getElement = (id) => document.getElementById(id);
const getParameters = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
const findSelectedGroup = () => clusterStatus?.groups.find((group) => String(group.id) === getParameters().group);

async function fetchJson(path) {
  // location.origin omits a user and password in the page's URL, which fetch would reject.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

function createView(parameters) {
  if (parameters.search) return createSearchView(clusterStatus, parameters.search);
  if (!parameters.group) return createOverview(clusterStatus, parameters);
  const group = findSelectedGroup();
  if (!group) return [createSection("Not found", `The cluster has no group ${parameters.group}.`)];
  return createGroupView(group, latestEvents.groupId === group.id ? latestEvents.events : null);
}

function renderView() {
  if (clusterStatus) updateChildren(getElement("view"), createView(getParameters()));
}

function markOutdated(reason) {
  getElement("outdated").textContent = `Out of date: ${reason}. The cluster's present state is unknown.`;
  getElement("outdated").hidden = false;
  document.title = "Out of date · RejoinDB";
}

/** A request to a server that hangs neither succeeds nor fails, so a timer detects that. */
function restartOutdatedTimer() {
  clearTimeout(outdatedTimer);
  outdatedTimer = setTimeout(markOutdated, MAX_STATUS_AGE_MS, "the dashboard's server does not answer");
}

async function refreshStatus() {
  clusterStatus = await fetchJson("status");
  renderView();
  restartOutdatedTimer();
  getElement("outdated").hidden = true;
  getElement("cluster-name").textContent = clusterStatus.cluster;
  getElement("updated").textContent = `Updated ${formatTime(Date.now())}`;
  document.title = `${clusterStatus.cluster} · RejoinDB`;
}

async function refreshEvents() {
  const group = findSelectedGroup();
  if (!group) return;
  const events = await fetchJson(`groups/${group.id}/events`);
  if (findSelectedGroup()?.id !== group.id) return;
  latestEvents = { groupId: group.id, events };
  renderView();
}

const showError = (error) => markOutdated(error.message);

async function pollServer() {
  await refreshStatus().then(refreshEvents).catch(showError);
  setTimeout(pollServer, REFRESH_INTERVAL_MS);
}

function applyLocation() {
  getElement("search").value = getParameters().search ?? "";
  renderView();
  if (getParameters().group) scrollTo(0, 0);
  refreshEvents().catch(showError);
}

/** A search adds one entry to the history, not one for each key press. */
function applySearch(text) {
  const fragment = `#${new URLSearchParams(text ? { search: text } : {})}`;
  history[getParameters().search ? "replaceState" : "pushState"](null, "", fragment);
  renderView();
}

getElement("search").addEventListener("input", (event) => applySearch(event.target.value));
addEventListener("hashchange", applyLocation);
applyLocation();
restartOutdatedTimer();
pollServer();
