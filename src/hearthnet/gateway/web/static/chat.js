// The conversation. Only answers that stand go back to a host.

import { $, call, getJson, unlessKept } from "./common.js";
import * as keeping from "./keeping.js";
import { takePlace } from "./places.js";
import { LONGEST_SHOWN, draw, openEditor, sendOnEnter } from "./turn.js";

// Small models ramble at the API's default of 1.
const TEMPERATURE = 0.5;

// No request can hold more characters than this, so only the start of a longer paste is kept.
const LONGEST_TEXT = 1 << 20;
const KEPT_OF_LONGER = 2000;

// Plain data, as it is kept.
let turns = [];
// What Undo brings back: all the `turns`, the `place` of the first that was replaced, and whether a new chat `ended` them.
// What Undo itself took away is `undone`, and comes back in the same way.
let replaced = null;
let running = null;
let restored = false;
let followingEnd = true;
// Some browsers break off an answer's stream as soon as the page is asked to go. A user who is asked first may stay.
let leaving = false;
addEventListener("beforeunload", (event) => (leaving = !event.defaultPrevented));

// Whether replaced turns have yet to get an answer in their place. Until then nothing may take their Undo.
const owed = () => replaced && !replaced.undone && !turns.slice(replaced.place).some(({ state }) => state === "complete");

const unanswered = ({ state }) => ["failed", "disproved"].includes(state);
const placeOf = (element) => Array.from($("turns").children).indexOf(element.closest("#turns > li"));

const clipped = (text) => (text.length > LONGEST_TEXT ? `${text.slice(0, KEPT_OF_LONGER)}\n[The rest was too long to keep.]` : text);

function describe() {
  const [system, draft] = [$("system").value, $("prompt").value];
  if (!turns.length && !system && !draft) return null;
  const plain = (some) => some.map((turn) => ({ ...turn, question: clipped(turn.question), edit: turn.edit && clipped(turn.edit) }));
  const undoable = owed() && !replaced.ended ? { ...replaced, turns: plain(replaced.turns) } : null;
  return { system: clipped(system), draft: clipped(draft), turns: plain(turns), replaced: undoable };
}

export const lostTouch = keeping.doubt;

export async function restore() {
  if (restored) return void keeping.check();
  await keeping.load((kept, incomplete) => {
    restored = true;
    for (const turn of kept?.turns ?? []) if (turn.state === "running") turn.state = "interrupted";
    $("system").value ||= kept?.system ?? "";
    $("prompt").value ||= kept?.draft ?? "";
    $("system-box").open ||= Boolean($("system").value);
    setTurns([...(kept?.turns ?? []), ...turns]);
    if (kept?.replaced) offerUndo(kept.replaced);
    if (incomplete && kept) tell("The last changes to this conversation never reached the gateway, and are lost.", replaced);
    else if (incomplete) tell("This tab's conversation is lost. It was only in the gateway's memory, which a restart clears, as do 12 hours unseen.");
  }, describe);
}

function tell(words, undoable = null) {
  replaced = undoable;
  $("notice").hidden = !words;
  $("notice-text").textContent = words;
  $("undo").hidden = !undoable;
  $("undo").textContent = undoable?.undone ? "Redo" : "Undo";
}

function offerUndo(undoable) {
  const count = undoable.turns.length - undoable.place;
  const done = undoable.ended ? "Began a new chat." : `Replaced ${count === 1 ? "one turn" : `${count} turns`}.`;
  tell(undoable.undone ? "Brought back the earlier turns." : done, undoable);
}

// Call this before the turns from `place` on are replaced.
function replacing(place, ended = false) {
  if (owed()) offerUndo({ turns: replaced.turns, place: Math.min(place, replaced.place), ended: ended || replaced.ended });
  else if (place < turns.length) offerUndo({ turns, place, ended });
  else tell("");
}

function setTurns(next) {
  turns = next;
  $("turns").replaceChildren(...turns.map(draw));
  for (const turn of turns) if (turn.edit !== undefined) openEditor(turn);
  showEnd();
  keeping.change();
}

function showEnd() {
  followingEnd = true;
  $("scroller").scrollTop = $("scroller").scrollHeight;
}

// The end stays in view, whatever grows or shrinks, until the user scrolls away from it.
function followEnd() {
  const scroller = $("scroller");
  let top = 0;
  scroller.addEventListener("scroll", () => {
    if (scroller.scrollHeight - scroller.scrollTop - scroller.clientHeight < 8) followingEnd = true;
    else if (scroller.scrollTop < top) followingEnd = false;
    top = scroller.scrollTop;
  });
  const sizes = new ResizeObserver(() => followingEnd && showEnd());
  sizes.observe(scroller);
  sizes.observe($("turns"));
}

// Yields the chunks of each read, and returns only after [DONE]: a stream that merely ends is a failure.
async function* batches(reply) {
  const reader = reply.body.pipeThrough(new TextDecoderStream()).getReader();
  let rest = "";
  for (;;) {
    const { value, done } = await reader.read();
    if (done) throw new TypeError();
    const events = (rest + value).split("\n\n");
    rest = events.pop();
    yield events.filter((event) => event.startsWith("data: {")).map((event) => JSON.parse(event.slice(6)));
    if (events.includes("data: [DONE]")) return;
  }
}

function add(turn, chunk) {
  if (chunk.error) throw Object.assign(new Error(chunk.error.message), { code: chunk.error.code });
  const [choice] = chunk.choices;
  turn.text += choice?.delta.content ?? "";
  turn.thought += choice?.delta.reasoning_content ?? "";
  turn.finish ??= choice?.finish_reason;
  turn.usage ??= chunk.usage;
  Object.assign(turn, { id: chunk.id }, chunk.hearthnet);
}

function messagesFor(question) {
  const system = $("system").value;
  const history = turns
    .filter(({ state }) => state === "complete")
    .flatMap(({ question, text }) => [
      { role: "user", content: question },
      { role: "assistant", content: text },
    ]);
  return [...(system.trim() ? [{ role: "system", content: system }] : []), ...history, { role: "user", content: question }];
}

async function answer(turn, refresh) {
  const controller = new AbortController();
  const { signal } = controller;
  const stopped = new Promise((resolve) => signal.addEventListener("abort", resolve));
  setRunning(controller);
  leaving = false;
  let leavePlace = null;
  try {
    leavePlace = await takePlace(signal, (queued) => draw(Object.assign(turn, { queued })));
    await Promise.race([refresh(), stopped]); // An earlier answer may have been disproved a moment ago.
    await findBans(signal); // The gateway waits for an outage to end, and then names it.
    const reply = await call("v1/chat/completions", {
      method: "POST",
      signal,
      headers: {
        "Content-Type": "application/json",
        "Hearthnet-Hold": "calls", // This page shows links and images as text, and loads none.
        ...($("audit").checked && { "Hearthnet-Audit": "always" }),
      },
      body: JSON.stringify({
        model: $("model").value,
        messages: messagesFor(turn.question),
        temperature: TEMPERATURE,
        stream: true,
        stream_options: { include_usage: true },
      }),
    });
    for await (const chunks of batches(reply)) {
      for (const chunk of chunks) add(turn, chunk);
      draw(turn);
      keeping.save();
    }
    turn.state = "complete";
    await keeping.change(); // What is shown as complete is still so after a reload.
  } catch (error) {
    turn.reason = error instanceof TypeError ? "The connection to the gateway was lost." : error.message;
    if (signal.aborted) turn.state = "stopped";
    else if (leaving && error instanceof TypeError) turn.state = "interrupted";
    else turn.state = "failed"; // `reviewTurns` learns whether jurors saw it.
    controller.abort();
    keeping.save(); // If this is missed, the answer comes back as cut off, and nothing is lost.
  }
  leavePlace?.();
  draw(turn);
  if (running === controller) setRunning(null);
  if (turn.state === "failed") showEnd();
}

function setRunning(controller) {
  if ([$("send"), $("stop")].includes(document.activeElement)) $("prompt").focus();
  running = controller;
  $("send").hidden = Boolean(running);
  $("stop").hidden = !running;
}

// Audits are decided, and hosts dropped, after their answers were shown.
export async function reviewTurns(queries, distrusted, network) {
  for (const turn of turns) turn.ledgerTime ??= network.ledger_time;
  for (const turn of turns.filter(({ state }) => state !== "running")) {
    const before = JSON.stringify([turn.state, turn.audit, turn.hosts]);
    let query = queries.find(({ id }) => turn.id?.endsWith(id));
    if (turn.audit === "pending") query ??= await getJson(`hearthnet/queries/${turn.id}`).catch(unlessKept);
    if (query) Object.assign(turn, { audit: query.audit, hosts: query.hosts, ledgerTime: Math.max(turn.ledgerTime, query.ledger_time ?? 0) });
    else if (turn.audit === "pending") turn.audit = "forgotten";
    if (turn.audit === "failed") turn.state = "disproved";
    else if (turn.state === "complete" && distrusted(turn)) turn.state = "distrusted";
    if (before === JSON.stringify([turn.state, turn.audit, turn.hosts])) continue;
    draw(turn);
    keeping.save();
  }
  // If no relay can give the verdicts now, the next round asks again.
  if (network.leased) findBans().catch(() => {});
}

// Asks for the bans since each unchecked answer. No verdict up to a turn's `ledgerTime` counts against it.
async function findBans(signal) {
  const unchecked = turns.filter(({ state, audit }) => state === "complete" && audit !== "passed");
  if (!unchecked.length) return;
  const bans = await getJson(`hearthnet/bans?after=${Math.min(...unchecked.map((turn) => turn.ledgerTime ?? 0))}`, signal);
  for (const turn of unchecked) {
    const banned = bans.some(({ host, time }) => time > (turn.ledgerTime ?? 0) && turn.hosts.includes(host));
    if (!banned || turn.state !== "complete") continue;
    draw(Object.assign(turn, { state: "distrusted" }));
    keeping.save();
  }
}

export function startChat(refresh) {
  // Asks in the place of the turns from `place` on, and says whether it did.
  function ask(question, place = turns.length) {
    const count = turns.length - place;
    if ((running && !count) || !question.trim()) return false;
    running?.abort(); // Its turn is among those replaced.
    const retried = count && unanswered(turns[place]) ? turns[place].question : null;
    replacing(place);
    const turn = { question, text: "", thought: "", state: "running", hosts: [] };
    setTurns([...turns.slice(0, place), turn]);
    $("prompt").focus();
    answer(turn, refresh).then(() => {
      if (unanswered(turn) && !count && question.length <= LONGEST_SHOWN) $("prompt").value ||= question;
      if (turn.state === "complete" && $("prompt").value === retried) $("prompt").value = "";
      keeping.save();
    });
    return true;
  }

  $("composer").addEventListener("submit", (event) => {
    event.preventDefault();
    $("prompt").focus();
    if (ask($("prompt").value)) $("prompt").value = "";
    keeping.change();
  });
  sendOnEnter($("prompt"));
  for (const box of ["system", "prompt"]) $(box).addEventListener("input", keeping.change);
  addEventListener("keydown", ({ key, isComposing }) => {
    const taken = isComposing || document.querySelector("dialog[open]");
    if (key === "Escape" && !taken) running?.abort();
  });
  $("turns").addEventListener("click", ({ target }) => {
    if (!target.matches(".facts button:not(.copy)")) return;
    const turn = turns[placeOf(target)];
    if (target.value === "again") ask(turn.question, placeOf(target));
    if (target.value === "edit") openEditor(turn).focus();
    if (target.value === "raw") draw(Object.assign(turn, { raw: !turn.raw }));
  });
  $("turns").addEventListener("input", ({ target }) => {
    turns[placeOf(target)].edit = target.value;
    keeping.change();
  });
  $("turns").addEventListener("submit", (event) => {
    event.preventDefault();
    const [form, place] = [event.target, placeOf(event.target)];
    const question = form.querySelector("textarea").value;
    if (!question.trim()) return;
    form.reset();
    ask(question, place);
  });
  $("turns").addEventListener("reset", ({ target }) => {
    delete turns[placeOf(target)].edit;
    target.remove();
    $("prompt").focus();
    keeping.save();
  });
  // Stop takes the place of Send, so it gets the second half of a double click.
  $("stop").addEventListener("click", (event) => {
    $("prompt").focus();
    if (event.detail < 2) running?.abort();
  });
  $("reset").addEventListener("click", () => {
    running?.abort();
    if (turns.length) replacing(0, true);
    setTurns([]);
    $("prompt").focus();
  });
  $("undo").addEventListener("click", () => {
    running?.abort();
    const earlier = replaced.turns;
    if (turns.length > replaced.place) offerUndo({ ...replaced, turns, undone: !replaced.undone });
    else tell("");
    setTurns(earlier);
  });
  followEnd();
}
