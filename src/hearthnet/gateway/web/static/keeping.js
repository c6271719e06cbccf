// Keeps this browser's chats, and says so whenever it can't.
// The text goes to the gateway's memory, since a browser writes its own storage to disk. That storage lists
// only each chat's random name and a count of its changes, which shows what the gateway has missed.
//
// 1. Only `remove` takes a chat off the list. Every open page holds all that are on it, and gives them back to
//    a gateway that has restarted.
// 2. A chat's turns are only added to. So a page takes the gateway's copy only if that has all of its own,
//    and no fewer changes.
// 3. Otherwise two tabs have gone different ways, and this page's copy goes on under a new name.
// 4. A loss lowers no count, since a tab that sleeps may hold those changes. An older copy that goes on skips their
//    numbers, and records that as a gap. A page whose own count is in a gap doesn't take that copy.

import { $, call, recall, remember, unlessKept } from "./common.js";

const PATIENCE_MS = 4000;
// The least time between saves, which bounds the text that a reload in mid-answer can miss.
const PAUSE_MS = 200;
// Of a chat that is too large for the gateway, the rest is kept if only its texts that no request can hold are cut.
const LARGEST_CHAT = 8 << 20;
const LONGEST_TEXT = 1 << 20;
const KEPT_OF_LONGER = 2000;
const CUT = `It is over ${LARGEST_CHAT >> 20} MiB, so only the start of its longest texts is kept.`;
const LISTED = "chat ";
// Once a loss has been told, how many of the chat's changes are left.
const LEFT = "left ";

const newName = () => crypto.getRandomValues(new BigUint64Array(2)).join("-");
const ask = (path, options) => call(`hearthnet/chats${path}`, { signal: AbortSignal.timeout(PATIENCE_MS), ...options });
const writer = newName();
let writes = 0;

// Beside its text, a chat has the `version` that the gateway last held, and the `refusal` of its last save.
const chats = new Set();
// Chats that the gateway lacks as they are here, and those of them that have text which only this page knows.
const unsaved = new Set();
const written = new Set();
// By each name, the count of changes that the list had and the gateway lacked, until another tab gives them back.
const missing = new Map();
let lastCompared = 0;
let outage = "";
let checkDue = false;
let working = null;
let endPause = () => {};
let urgent = false;
let loaded = false;
let watcher = null;

// The watcher gets `onLoad()` once, and `onKept()` after each round. When a chat has been deleted, or changed
// in another tab, or in both, it gets `onGone`, `onTaken` or `onParted`. It gets `onRenamed` at each new name.
export const watch = (given) => (watcher = given);

export const blank = (fields) => ({ name: newName(), version: "", changes: 0, gaps: [], system: "", draft: "", turns: [], ...fields });
export const titleOf = ({ turns, draft, system }) => (turns[0]?.question ?? (draft || system)).trim().slice(0, 80);
const titlesOf = (some) => some.map((chat) => `“${titleOf(chat)}”`).join(", ");
const named = (name) => Array.from(chats).find((chat) => chat.name === name);
const answering = ({ turns }) => turns.at(-1)?.state === "running";

const countOf = (name) => localStorage.getItem(LISTED + name);
const leftOf = (name) => localStorage.getItem(LEFT + name);
const expectedOf = (name) => Number(leftOf(name) ?? countOf(name));
const listedNames = () => Object.keys(localStorage).flatMap((key) => (key.startsWith(LISTED) ? key.slice(LISTED.length) : []));
// One that is not `listed` has yet to get on the list, and so has not been deleted.
const deleted = (chat) => chat.listed && countOf(chat.name) === null;
// Whether another tab has made changes that this copy lacks. The list shows that even while the gateway is away.
const overtaken = (chat) => countOf(chat.name) > chat.changes;

function list(chat) {
  try {
    localStorage.setItem(LISTED + chat.name, chat.changes);
    localStorage.removeItem(LEFT + chat.name);
    chat.listed = true;
  } catch {
    chat.refusal = "The browser's storage is full.";
  }
}

function noteLeft(name, changes) {
  try {
    localStorage.setItem(LEFT + name, changes);
  } catch {
    // The storage is full, so the loss will be told again.
  }
}

// What is left of a chat goes on from the list's count.
function skipLost(chat) {
  if (!overtaken(chat) || leftOf(chat.name) === null || expectedOf(chat.name) > chat.changes) return;
  const changes = Number(countOf(chat.name));
  Object.assign(chat, { changes, gaps: [...chat.gaps, [chat.changes, changes]] });
}

// For a change that must not be lost unnoticed.
// It resolves once the gateway has the change, or the user has been told that it hasn't.
export function change(chat) {
  skipLost(chat);
  if (overtaken(chat)) part(chat);
  Object.assign(chat, { changes: chat.changes + 1, time: Date.now() });
  chats.add(chat);
  list(chat);
  urgent = true;
  endPause();
  return save(chat);
}

// For an answer's text as it comes. If that is missed, the answer comes back as cut off.
export function save(chat) {
  written.add(chat);
  return annotate(chat);
}

// For what any tab can learn again, such as an audit's result. It makes no new version.
export function annotate(chat) {
  unsaved.add(chat);
  return work();
}

export function remove(chat) {
  for (const key of [LISTED, LEFT]) localStorage.removeItem(key + chat.name);
  chat.listed = true;
  return check();
}

// For a chat that the page finds empty, which it may not be in another tab.
export function discard(chat) {
  skipLost(chat);
  if (overtaken(chat)) return check();
  if (chat.gaps.length) {
    // Its name stays listed, for a tab that holds what it skipped.
    noteLeft(chat.name, 0);
    ask(`/${chat.name}`, { method: "DELETE" }).catch(() => {}); // Otherwise it expires.
    rename(chat);
  }
  return remove(chat);
}

export const all = () => Array.from(chats).filter((chat) => !deleted(chat));

// Learns what other tabs have done, and what the gateway has lost.
export function check() {
  checkDue = true;
  return work();
}

const work = () => (working ??= catchUp());

async function catchUp() {
  await null; // The caller may have more to change.
  try {
    while (checkDue || unsaved.size) {
      urgent = false;
      if (checkDue) await compare();
      for (const chat of Array.from(unsaved)) await send(chat);
      outage = "";
      report();
      if (!urgent && all().some(answering)) await new Promise((resolve) => setTimeout((endPause = resolve), PAUSE_MS));
    }
  } catch (error) {
    doubt(error);
  }
  working = null;
}

async function compare() {
  checkDue = false;
  for (const chat of chats) {
    if (!deleted(chat)) continue;
    await ask(`/${chat.name}`, { method: "DELETE" });
    if (!deleted(chat)) {
      unsaved.add(chat); // It was written in meanwhile.
      continue;
    }
    for (const each of [chats, unsaved, written]) each.delete(chat);
    watcher.onGone(chat);
  }
  if (!loaded) listOlderChat();
  const here = new Map(Array.from(chats, (chat) => [chat.name, chat]));
  const counts = new Map(listedNames().map((name) => [name, expectedOf(name)]));
  const names = [...new Set([...listedNames().filter((name) => counts.get(name) > 0), ...here.keys()])];
  // A page that has kept in touch holds every chat, but for what another tab is saving just now.
  const wasAway = outage || Date.now() - lastCompared > PATIENCE_MS;
  const versions = names.length ? await (await ask("", { method: "POST", body: JSON.stringify(names) })).json() : {};
  for (const name of names) {
    const [chat, version] = [here.get(name), versions[name]];
    if (!chat && version === undefined) continue;
    if (!chat) hold(await fetchChat(name));
    else if (version === undefined || (chat.refusal && !chat.tooLarge)) unsaved.add(chat);
    else if (version !== chat.version && !written.has(chat)) await reconcile(chat);
  }
  if (!document.hidden) {
    if (wasAway) countLosses(counts);
    lastCompared = Date.now();
  }
  if (!loaded) watcher.onLoad();
  loaded = true;
}

// A lost chat stays listed, with no changes to miss, since a tab in the background may yet give it back.
function countLosses(counts) {
  for (const [name, count] of counts) {
    const left = named(name)?.changes ?? 0;
    if (left >= count || expectedOf(name) !== count) continue;
    missing.set(name, Number(countOf(name)));
    noteLeft(name, left);
  }
}

// A chat that is wholly lost has no title, since none is on the browser's disk.
export function losses() {
  // The count moves once the user goes on with the chat or deletes it, or a tab gives the changes back.
  for (const [name, count] of missing) if (Number(countOf(name)) !== count) missing.delete(name);
  const cut = Array.from(missing.keys()).flatMap((name) => named(name) ?? []);
  const lost = missing.size - cut.length;
  const what = [
    lost && (lost === 1 ? "One chat is lost." : `${lost} chats are lost.`),
    cut.length && `The last changes to ${titlesOf(cut)} are lost.`,
  ].filter(Boolean);
  const why = "Chats are only in open tabs, which give them back, and in the gateway's memory, which a restart clears, as do 12 hours unseen.";
  return what.length ? [...what, why].join(" ") : "";
}

export const forgetLosses = () => missing.clear();

// The page of 0.6.0 kept one chat for each tab, and counted its changes in the tab's own storage.
function listOlderChat() {
  const [name, changes] = [recall("chat"), Number(recall("changes"))];
  if (name && changes) list({ name, changes });
  remember("changes", 0);
}

async function fetchChat(name) {
  const kept = await ask(`/${name}`).then((reply) => reply.json(), unlessKept);
  if (kept?.changes >= missing.get(name)) missing.delete(name);
  const turns = [...(kept?.turns ?? []), ...(kept?.replaced?.turns ?? [])];
  for (const turn of turns) if (turn.state === "running") turn.state = "interrupted";
  return kept && blank({ time: Date.now(), ...kept, name, listed: true });
}

function hold(chat) {
  if (!chat) return;
  chats.add(chat);
  if (!chat.replaced) return;
  // The turns that 0.6.0's Undo held become a chat of their own.
  change(blank({ system: chat.system, turns: chat.replaced.turns }));
  delete chat.replaced;
  save(chat);
}

const holdsAll = (theirs, ours) =>
  theirs.changes >= ours.changes &&
  !theirs.gaps.some(([left, last]) => left < ours.changes && ours.changes <= last) &&
  ours.turns.every(({ question, text }, n) => theirs.turns[n]?.question === question && theirs.turns[n].text.startsWith(text));

async function reconcile(chat) {
  const theirs = await fetchChat(chat.name);
  if (theirs?.name !== chat.name) return void unsaved.add(chat); // It is gone, or has parted meanwhile.
  if (written.has(chat) || answering(chat) || !holdsAll(theirs, chat)) {
    hold(theirs);
    if (!overtaken(chat)) list(theirs); // The changes that the list counts go on under the new name.
    part(chat);
    change(chat);
  } else watcher.onTaken(Object.assign(chat, theirs));
}

function rename(chat) {
  watcher.onRenamed(Object.assign(chat, { name: newName(), version: "", gaps: [], listed: false }));
}

// The next check finds the other tab's copy, under the old name.
function part(chat) {
  rename(chat);
  checkDue = true;
  watcher.onParted(chat);
}

const clipped = (text) => (text.length > LONGEST_TEXT ? `${text.slice(0, KEPT_OF_LONGER)}\n[The rest was too long to keep.]` : text);

function encode({ changes, gaps, time, system, draft, turns }, version, keep = (text) => text) {
  turns = turns.map((turn) => ({ ...turn, question: keep(turn.question), edit: turn.edit && keep(turn.edit) }));
  return JSON.stringify({ version, changes, gaps, time, system: keep(system), draft: keep(draft), turns });
}

async function send(chat) {
  unsaved.delete(chat);
  if (!chats.has(chat) || deleted(chat)) return;
  const anew = written.delete(chat);
  const version = anew ? `${writer}.${++writes}` : chat.version;
  const whole = encode(chat, version);
  const tooLarge = new TextEncoder().encode(whole).length > LARGEST_CHAT;
  const body = tooLarge ? encode(chat, version, clipped) : whole;
  try {
    await ask(`/${chat.name}?${new URLSearchParams({ writer, seen: chat.version, version })}`, { method: "PUT", body });
    Object.assign(chat, { version, refusal: tooLarge ? CUT : "", tooLarge });
    if (tooLarge) written.add(chat);
    if (!deleted(chat) && !overtaken(chat)) list(chat);
    else if (overtaken(chat) && chat.changes > expectedOf(chat.name)) noteLeft(chat.name, chat.changes);
  } catch (error) {
    if (anew) written.add(chat);
    if (error.code === "chat_changed") return reconcile(chat);
    chat.tooLarge = error.code === "chat_too_large";
    if (chat.tooLarge || error.code === "chats_full") return void (chat.refusal = error.message);
    unsaved.add(chat);
    throw error;
  }
}

export function doubt(error) {
  outage = typeof error.code === "string" ? error.message : "The gateway is not answering.";
  report();
}

function report() {
  const refused = all().filter(({ refusal }) => refusal).sort((a, b) => b.time - a.time);
  const warning = (cause) => `A reload would now lose the latest of ${titlesOf(refused.filter(({ refusal }) => refusal === cause))}. ${cause}`;
  let words = Array.from(new Set(refused.map(({ refusal }) => refusal)), warning).join(" ");
  if (outage && all().length) words = `A reload would now lose your chats. ${outage}`;
  $("unkept").hidden = !words;
  if ($("unkept").textContent !== words) $("unkept").textContent = words;
  watcher.onKept();
}

// Another tab has called changes lost. This one may have them, though it is hidden.
addEventListener("storage", ({ key, newValue }) => loaded && newValue && key.startsWith(LEFT) && check());

addEventListener("beforeunload", (event) => {
  if (!$("unkept").hidden) event.preventDefault();
});
