// Keeps a tab's conversation across a reload, and says so whenever it can't.
// The text goes to the gateway's memory, since a browser writes its own storage to disk. That storage holds
// only the conversation's random name and a count of its changes, which shows what the gateway has missed.

import { $, call, recall, remember, unlessKept } from "./common.js";

const PATIENCE_MS = 4000;
// The least time between saves, which bounds the text that a reload in mid-answer can miss.
const PAUSE_MS = 200;

const newName = () => crypto.getRandomValues(new BigUint64Array(2)).join("-");
const ask = (name, options) => call(`hearthnet/chats/${name}`, { signal: AbortSignal.timeout(PATIENCE_MS), ...options });

// A duplicated tab gets a copy of this storage, whether this page is open in it or has been left. So only a
// reload of a page that was not copied keeps the name, and all others go on under a name of their own.
const inherited = recall("chat") ?? newName();
const copied = recall("open") === "yes";
let name = inherited;
let replaces = "";
const reloaded = performance.getEntriesByType("navigation")[0]?.type === "reload" || document.wasDiscarded;
// A tab that crashed or was discarded seems copied, but comes back by a reload, and no other will end its chat.
if (copied && !reloaded) name = newName();
else if (recall("chat") && (copied || !reloaded)) rename();
remember("open", "yes");
let nameWhenLeft = null;
addEventListener("pagehide", () => (nameWhenLeft = recall("chat")) === name && remember("open", "no"));
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  remember("open", "yes");
  if (recall("chat") === nameWhenLeft) {
    rename();
    save();
  } else {
    // A later visit in this tab has gone on with the conversation, so what this page holds is old.
    current = null;
    setUnkept("");
    location.reload();
  }
});

// A session that is restored after a crash seems copied too. But only a copy has an original that answers.
let orphan = copied && !reloaded ? inherited : null;
const tabs = new BroadcastChannel("chats");
tabs.onmessage = ({ data }) => {
  if (data.sought === name) tabs.postMessage({ taken: name });
  if (data.taken === orphan) {
    remember("earlier", recall("earlier")?.replace(orphan, "") ?? "");
    orphan = null;
  }
};
if (orphan) {
  remember("earlier", `${recall("earlier") ?? ""} ${orphan}`);
  tabs.postMessage({ sought: orphan });
}

// What an earlier name holds stays for a copy that has yet to return, until the conversation is ended.
function rename() {
  remember("earlier", `${recall("earlier") ?? ""} ${name}`);
  replaces = name;
  name = newName();
}

async function eraseEarlier() {
  for (const each of recall("earlier")?.match(/\S+/g) ?? []) await ask(each, { method: "DELETE" });
  remember("earlier", "");
}

let changes = Number(recall("changes"));
let current = null;
let unsaved = false;
let saving = null;
let endPause = () => {};
let urgent = false;

addEventListener("beforeunload", (event) => {
  if (!$("unkept").hidden) event.preventDefault();
});

function setUnkept(cause) {
  $("unkept").hidden = !cause;
  $("unkept").textContent = cause ? `A reload would now lose this conversation. ${cause}` : "";
}

// Gives `receive` what was kept, or null, and whether changes are missing from it. `describe` gives what to keep.
export async function load(receive, describe) {
  const kept = await ask(inherited).then((reply) => reply.json(), unlessKept);
  if (current) return;
  receive(kept, (kept?.changes ?? 0) < changes);
  current = describe;
  changes = kept?.changes ?? 0;
  remember("changes", changes);
  save();
}

// For a change that must not be lost unnoticed. An empty conversation has nothing to lose.
// It resolves once the gateway has the change, or the user has been told that it hasn't.
export function change() {
  if (!current) return;
  changes = current() ? changes + 1 : 0;
  remember("changes", changes);
  urgent = true;
  endPause();
  return save();
}

export function save() {
  unsaved = true;
  if (current) saving ??= send();
  return saving;
}

async function send() {
  try {
    while (unsaved) {
      unsaved = urgent = false;
      const [chat, under] = [current(), name];
      await ask(`${under}?replaces=${replaces}`, chat ? { method: "PUT", body: JSON.stringify({ ...chat, changes }) } : { method: "DELETE" });
      remember("chat", under);
      if (!chat?.turns.length) await eraseEarlier();
      setUnkept("");
      if (urgent || chat?.turns.at(-1)?.state !== "running") continue;
      await new Promise((resolve) => setTimeout((endPause = resolve), PAUSE_MS));
    }
  } catch (error) {
    doubt(error);
  }
  saving = null;
}

export function doubt(error) {
  if (current?.()) setUnkept(typeof error.code === "string" ? error.message : "The gateway is not answering.");
  unsaved ||= error.code !== "chat_too_large";
}

// A gateway that has restarted gets the conversation back.
export async function check() {
  if (unsaved) return save();
  if (!saving && current?.() && $("unkept").hidden) await ask(name, { method: "HEAD" }).catch(save);
}
