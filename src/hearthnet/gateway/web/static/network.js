// The side panel: this gateway's problems, hosts, verdicts, the committee and recent queries.

import { $, auditBadge, badge, getJson, make, nodeName, show } from "./common.js";

const VERDICTS_AT_ONCE = 50;
// A page may stay open for weeks. Past this many, each new verdict pushes the oldest back behind "Show older".
const MAX_VERDICTS = 500;
const UNSEATED_REPUTATION = 0.5;
const TONES = { verified: "good", suspended: "wary", dropped: "bad" };

const dropped = new Set();
const standingBadge = ({ standing, reputation }) =>
  standing === "verified" && reputation <= UNSEATED_REPUTATION ? badge("wary", "off juries") : badge(TONES[standing] ?? "", standing);
const panel = document.querySelector("aside");

function clock(seconds) {
  const date = new Date(seconds * 1000);
  const today = date.toDateString() === new Date().toDateString();
  return make("time", "", today ? date.toLocaleTimeString() : date.toLocaleString());
}

function problemRow({ text, since, remedy, command }) {
  const advice = [remedy && make("p", "", remedy), command && make("code", "", command)].filter(Boolean);
  return make("div", "", make("b", "", text), make("small", "", "Since ", clock(since)), ...advice);
}

// For when the gateway doesn't answer, and so all that was drawn is out of date.
export function drawNothingKnown() {
  panel.classList.add("stale");
  $("problems").replaceChildren();
  forgetMargins();
  $("as-of").textContent = "The network's state is unknown. This is the last that the gateway told.";
}

export function drawNetwork(network, { problems, ledger_time }) {
  show($("problems"), problems.map(problemRow));
  panel.classList.toggle("stale", !network.leased);
  const age = network.height ? ["As of ", clock(ledger_time)] : ["As it was founded"];
  $("as-of").replaceChildren(...age, network.leased ? "" : ". Its present state is unknown.");
  for (const id of network.dropped) dropped.add(id);
  const hostCount = Object.values(network.standings).reduce((sum, count) => sum + count, 0);
  const figures = { hosts: hostCount, relays: network.relays, epoch: network.epoch, height: network.height };
  show($("figures"), Object.entries(figures).map(([name, value]) => make("div", "", make("dt", "", name), make("dd", "", value))));

  const standings = Object.entries(network.standings).map(([standing, count]) => `${count} ${standing}`);
  if (network.hosts.length < hostCount) standings.push(`first ${network.hosts.length} shown`);
  $("standings").textContent = standings.join(", ");
  show($("hosts"), network.hosts.map(hostRow));

  $("verdict-count").textContent = `${network.verdict_count} in all`;
  $("seats").textContent = `${network.committee.length} relays`;
  show($("committee"), network.committee.map(nodeName));
  followMargins();
}

// These counts walk the whole roster, so they are fetched only while they are shown, and less often than the rest.
const MARGINS_MS = 5000;
let marginsDue = 0;

async function followMargins() {
  if (!$("margins").open || Date.now() < marginsDue) return;
  marginsDue = Date.now() + MARGINS_MS;
  const { details } = await getJson("status?details").catch(() => ({ details: [] }));
  show($("margin-lines"), details.map((line) => make("p", "", line)));
}

function forgetMargins() {
  $("margin-lines").replaceChildren();
  marginsDue = 0;
}

$("margins").addEventListener("toggle", () => {
  forgetMargins();
  followMargins();
});

function hostRow(host) {
  const cells = [nodeName(host.id), host.model, standingBadge(host)];
  return make("tr", "", ...cells.map((content) => make("td", "", content)));
}

// Whether an answer went unchecked, and its host was later dropped.
export const distrusted = ({ audit, hosts }) => audit !== "passed" && hosts.some((id) => dropped.has(id));

// The verdicts that are shown have no gap: those after `oldest`, up to `newest`.
let oldest = null;
let newest = null;

function verdictRow(verdict) {
  if (verdict.standing === "dropped") dropped.add(verdict.host);
  const facts = [nodeName(verdict.host), standingBadge(verdict), clock(verdict.time)];
  return make("li", "", make("div", "facts", ...facts), make("div", "reason", verdict.reason));
}

// Starts near the end, and then takes every verdict, so that no drop of an answer's host is missed.
export async function followVerdicts(count) {
  oldest ??= newest = Math.max(0, count - VERDICTS_AT_ONCE);
  $("older").hidden = !oldest;
  $("verdicts").dataset.empty = count ? "No relay has given them yet." : "None yet.";
  if (newest >= count) return;
  // Verdicts come from a relay. If none can give them now, the next round asks again.
  const verdicts = await getJson(`verdicts?after=${newest}`).catch(() => []);
  for (const verdict of verdicts.filter(({ seq }) => seq > newest)) {
    newest = verdict.seq;
    $("verdicts").prepend(verdictRow(verdict));
    if (newest - oldest > MAX_VERDICTS) {
      oldest += 1;
      $("verdicts").lastChild.remove();
    }
  }
}

$("older").addEventListener("click", async () => {
  const after = Math.max(0, oldest - VERDICTS_AT_ONCE);
  const verdicts = await getJson(`verdicts?after=${after}`).catch(() => null);
  $("older").textContent = verdicts ? "Show older" : "No relay gave the older ones. Try again";
  for (const verdict of verdicts?.reverse() ?? []) {
    if (verdict.seq !== oldest) continue;
    oldest -= 1;
    $("verdicts").append(verdictRow(verdict));
  }
  $("older").hidden = !oldest;
});

export function drawQueries(queries) {
  show($("queries"), queries.map(queryRow));
}

function queryRow(query) {
  const facts = query.hosts.map(nodeName);
  if (query.state === "complete") facts.push(auditBadge(query.audit));
  else facts.push(badge(query.state === "failed" ? "bad" : "", query.code ?? query.state));
  if (distrusted(query)) facts.push(badge("bad", "host dropped"));
  const button = make("button", "link", "details");
  button.value = query.id;
  button.addEventListener("click", () => showQuery(query.id));
  return make("li", "facts", ...facts, button, clock(query.time));
}

async function showQuery(id) {
  const section = (name, lines) => make("div", "", badge("", name), make("div", "text", lines.join("\n")));
  const short = (host) => (host ? ` host ${host.slice(0, 8)}` : "");
  const sections = [];
  try {
    const { steps, parts, has_request } = await getJson(`hearthnet/queries/${id}`);
    const step = ({ seconds, state, cause, host }) => `${seconds.toFixed(2)} s  ${state}${short(host)}${cause && ` (${cause})`}`;
    const part = ({ host, tokens, audit }) => `${tokens} tokens by${short(host)}, audit ${audit.replace("_", " ")}`;
    sections.push(section("steps", steps.map(step)), section("parts", parts.map(part)));
    if (has_request) {
      const { messages, ...rest } = await getJson(`hearthnet/queries/${id}/request`);
      for (const { role, name, content, tool_calls } of messages) {
        sections.push(section(`${role} ${name}`, [content, ...tool_calls.map((call) => `${call.name}(${call.arguments})`)]));
      }
      sections.push(section("settings", [JSON.stringify(rest, null, 1)]));
    }
  } catch (error) {
    sections.push(section("error", [error.message]));
  }
  show($("query"), sections);
  $("query-dialog").showModal();
}
