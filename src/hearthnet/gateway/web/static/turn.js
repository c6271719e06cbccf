// Draws one turn of the conversation: a question, its answer, and what is known about that answer.

import { auditBadge, badge, copyButton, make, nodeName, show } from "./common.js";
import { markdown } from "./markdown.js";

const LEFT_OUT = "It is left out of the conversation, but your question stays in.";
const BOTH_LEFT_OUT = "It is left out of the conversation, with your question.";
const WARNINGS = {
  stopped: "This answer was stopped.",
  interrupted: "This answer was cut off by a reload, unless another tab is still getting it.",
  disproved: "Jurors found this answer wrong.",
  distrusted: "This answer's host has since been dropped or suspended.",
};

// Whether hosts don't get its question. One that has failed stays out, whatever its audit says later.
export const leftOut = ({ state, failed }) => state === "failed" || Boolean(failed);

// A browser takes seconds to lay out a megabyte.
export const LONGEST_SHOWN = 20_000;
const shortened = (text) => (text.length > LONGEST_SHOWN ? `${text.slice(0, LONGEST_SHOWN)}\n[Edit shows the rest.]` : text);

const elements = new WeakMap();

// The conversation listens for clicks on these, by their value.
function action(value, label) {
  return Object.assign(make("button", `link ${value}`, label), { type: "button", value });
}

export function draw(turn) {
  if (!elements.has(turn)) {
    const thought = make("details", "thought", make("summary", "", "Thoughts"), make("div", "text"));
    const question = make("div", "text question", shortened(turn.question));
    elements.set(turn, make("li", "", question, thought, make("div"), make("p"), make("div", "facts")));
  }
  const element = elements.get(turn);
  const [thought, answer, warning, facts] = Array.from(element.children).slice(-4);
  element.className = turn.state;
  thought.hidden = !turn.thought;
  show(thought.lastChild, [make("p", "", turn.thought)]);
  const look = `text answer${turn.raw ? " source" : ""}`;
  if (answer.source !== turn.text || answer.className !== look) {
    show(answer, turn.raw ? [make("p", "", turn.text)] : markdown(turn.text));
    Object.assign(answer, { source: turn.text, className: look });
  }
  warning.className = `warning ${["stopped", "interrupted"].includes(turn.state) ? "wary" : "bad"}`;
  const fault = turn.state === "failed" ? `This answer failed. ${turn.reason}` : WARNINGS[turn.state];
  const words = fault ? `${fault} ${leftOut(turn) ? BOTH_LEFT_OUT : LEFT_OUT}` : "";
  if (warning.textContent !== words) warning.textContent = words;
  show(facts, turn.state === "running" ? [badge("", turn.queued ? "waiting for other tabs' answers…" : (!turn.text && turn.progress) || "answering…")] : badges(turn));
  return element;
}

function badges({ state, hosts, usage, audit, finish, text, raw }) {
  const cached = usage?.prompt_tokens_details.cached_tokens;
  return [
    ...hosts.map((host) => badge("", "host ", nodeName(host))),
    usage && badge(cached ? "good" : "", `cache hit ${cached} of ${usage.prompt_tokens} tokens`),
    audit === "passed" && state !== "complete" ? badge("", "unfinished part passed its audit") : audit && auditBadge(audit),
    finish === "length" && badge("", "reached its length limit"),
    text && copyButton(text),
    text && action("raw", raw ? "Formatted" : "Raw text"),
    action("edit", "Edit"),
    action("again", "Regenerate"),
  ].filter(Boolean);
}

// Puts a form in the place of the question, and gives its text box. The conversation listens for its events.
export function openEditor(turn) {
  const element = draw(turn);
  if (!element.querySelector("form")) {
    const value = turn.edit ?? turn.question;
    const text = Object.assign(make("textarea"), { value, spellcheck: false, autocomplete: "off", ariaLabel: "Edited message" });
    const cancel = Object.assign(make("button", "", "Cancel"), { type: "reset" });
    const meanwhile = leftOut(turn) ? "" : " Until then, hosts get its earlier words.";
    const note = make("span", "note", `Sending replaces this turn and all after it.${meanwhile}`);
    sendOnEnter(text);
    element.prepend(make("form", "editor", text, note, cancel, make("button", "primary", "Send")));
  }
  return element.querySelector("textarea");
}

export function sendOnEnter(textarea) {
  textarea.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    textarea.form.requestSubmit();
  });
}
