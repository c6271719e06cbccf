// Draws the list of chats, newest first. The conversation listens for clicks on its buttons.

import { $, badge, make, show } from "./common.js";
import { titleOf } from "./keeping.js";

const LONGEST_ENDING = 120;
// For a last answer that doesn't stand.
const MARKS = {
  disproved: ["bad", "answer found wrong"],
  distrusted: ["bad", "host banned"],
  failed: ["bad", "answer failed"],
  stopped: ["wary", "stopped"],
  interrupted: ["wary", "cut off"],
};

const button = (className, value, ...children) => Object.assign(make("button", className, ...children), { type: "button", value });

// An edited or regenerated chat has the title of the one that it came from, so a row also shows how it ends.
function row(chat, open, doomed) {
  const { name, turns, time, refusal } = chat;
  const when = new Date(time).toLocaleTimeString([], { hour: "numeric", minute: "2-digit" });
  const size = turns.length === 1 ? "1 turn" : `${turns.length} turns`;
  const ending = (turns.at(-1)?.text || turns.at(-1)?.question || "").slice(0, LONGEST_ENDING);
  const facts = make("small", "", turns.length ? `${when} · ${size} · ${ending}` : `${when} · not sent yet`);
  const opener = button("open", `open ${name}`, make("span", "title", titleOf(chat)), facts);
  if (chat === open) opener.setAttribute("aria-current", "true");
  const deleter = button("link delete", `delete ${name}`, chat === doomed ? "Delete for good?" : "Delete");
  const marks = [MARKS[turns.at(-1)?.state], refusal && ["bad", "not kept"]].filter(Boolean);
  return make("li", "", opener, ...marks.map((mark) => badge(...mark)), deleter);
}

// `doomed` is the chat whose Delete has been pressed once.
export function drawList(chats, open, doomed) {
  const label = chats.length ? `Chats (${chats.length})` : "Chats";
  if ($("chats-open").textContent !== label) $("chats-open").textContent = label;
  if (!$("chats-dialog").open) return;
  show($("chats"), chats.sort((a, b) => b.time - a.time).map((chat) => row(chat, open, doomed)));
}
