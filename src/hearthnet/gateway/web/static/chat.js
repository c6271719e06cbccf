// The conversation. All that it shows goes back to a host, but for answers that don't stand and questions that failed.

import { $, call, getJson, recall, remember, unlessKept } from "./common.js";
import * as keeping from "./keeping.js";
import { drawList } from "./list.js";
import { takePlace } from "./places.js";
import { LONGEST_SHOWN, draw, leftOut, openEditor, sendOnEnter } from "./turn.js";

const PROGRESS_MS = 1000;
const LONGEST_PROMPT = 1 << 20;
const LARGEST_PDF = 32 << 20;

// The chat that is shown. It is listed once it has any text.
let chat = keeping.blank();
// What this tab showed before a reload, until the gateway has given it or the user has chosen another.
let awaited = recall("chat");
// The chat that the notice offers to open, and the one whose Delete has been pressed once.
let offered = null;
let doomed = null;
let running = null;
// Notices by their subject: a file, or the chat. None takes another's place, and they stay until the user goes on.
const notices = new Map();
// The files that are being read for the message of the chat that is shown.
const awaitedFiles = new Set();
let restored = false;
let followingEnd = true;
// Some browsers break off an answer's stream as soon as the page is asked to go. A user who is asked first may stay.
let leaving = false;
addEventListener("beforeunload", (event) => (leaving = !event.defaultPrevented));

const subjectOf = (file) => `file ${file.name}`;
const causeOf = (error) => (error instanceof TypeError ? "The connection to the gateway was lost." : error.message);
const placeOf = (element) => Array.from($("turns").children).indexOf(element.closest("#turns > li"));

const showList = () => drawList(keeping.all(), chat, doomed);
// An answer may end after its chat was left, or deleted.
const ownerOf = (turn) => keeping.all().filter(({ turns }) => turns.includes(turn));

export const lostTouch = keeping.doubt;

export async function restore() {
  const checked = keeping.check();
  if (!restored) await checked;
}

keeping.watch({
  onLoad() {
    restored = true;
    const kept = keeping.all().find(({ name }) => name === awaited);
    if (kept) resume(kept);
    awaited = null;
    remember("chat", chat.name);
  },
  onTaken: (taken) => taken === chat && showChat(chat),
  onRenamed: (renamed) => renamed === chat && remember("chat", chat.name),
  onParted: (parted) => parted === chat && tell("Another tab has changed this chat too. Both versions are in your chats."),
  onGone(gone) {
    if (gone === offered) tell("");
    if (gone !== chat) return;
    open(keeping.blank());
    tell("That chat was deleted in another tab.");
  },
  onKept() {
    showList();
    showNotices();
  },
});

// What was typed while the page waited for the gateway joins the chat that it waited for.
function resume(kept) {
  const early = chat;
  if (early.changes) {
    kept.turns.push(...early.turns);
    for (const box of ["system", "draft"]) kept[box] = [kept[box], early[box]].filter(Boolean).join("\n");
    keeping.change(kept);
    keeping.discard(early);
  }
  showChat(kept);
}

function tell(words, other = null) {
  offered = other;
  notices.delete("chat"); // It comes last, beside its button.
  notices.set("chat", words);
  showNotices();
}

function clearNotices() {
  notices.clear();
  keeping.forgetLosses();
  tell("");
}

function showNotices() {
  const reading = Array.from(awaitedFiles, ({ name }) => `Reading ${name}…`);
  const words = [keeping.losses(), ...reading, ...notices.values()].filter(Boolean).join(" ");
  $("notice").hidden = !words;
  if ($("notice-text").textContent !== words) $("notice-text").textContent = words;
  $("earlier").hidden = !offered;
}

function showChat(next) {
  chat = next;
  $("system").value = chat.system;
  $("prompt").value = chat.draft;
  $("system-box").open ||= Boolean(chat.system);
  $("turns").replaceChildren(...chat.turns.map(draw));
  for (const turn of chat.turns) if (turn.edit !== undefined) openEditor(turn);
  showEnd();
}

// The files that are being read go where the draft does.
function open(next, withDraft = next === chat) {
  const left = chat;
  if (next !== left) running?.abort();
  if (!withDraft) {
    for (const file of awaitedFiles) notices.set(subjectOf(file), `${file.name} was not attached, since its chat was left.`);
    awaitedFiles.clear();
  }
  awaited = null;
  remember("chat", next.name);
  tell("");
  showChat(next);
  // A chat in which nothing was written has at most the system prompt of the chat before.
  const unused = !left.turns.length && !left.draft && left !== next;
  if (unused && keeping.all().some((each) => each !== left && each.system === left.system)) keeping.discard(left);
}

// Goes on in a new chat with the first `count` turns, so that the later ones stay as they are in the old.
function branch(count) {
  const [old, { system, draft }] = [chat, chat];
  open(keeping.blank({ system, draft, turns: structuredClone(old.turns.slice(0, count)) }), true);
  if (draft) keeping.change(Object.assign(old, { draft: "" }));
}

function changed() {
  Object.assign(chat, { system: $("system").value, draft: $("prompt").value });
  if (!awaited) remember("chat", chat.name);
  if (chat.turns.length || chat.system || chat.draft) return void keeping.change(chat);
  if (chat.changes) keeping.discard(chat);
  chat = keeping.blank();
}

// A failure's first words come before the end, if there is no room for both.
function showEnd() {
  const [scroller, failure] = [$("scroller"), $("turns").querySelector(".failed:last-child > .warning")];
  followingEnd = true;
  scroller.scrollTop = scroller.scrollHeight;
  if (!failure) return;
  scroller.parentElement.scrollTop = 0;
  scroller.scrollTop -= Math.max(0, scroller.getBoundingClientRect().top - failure.getBoundingClientRect().top);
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

// A question whose answer doesn't stand joins the next, since many models take only turns that alternate.
// One that failed may be why it did, and would then fail every later turn.
function messages() {
  const system = $("system").value;
  const all = system.trim() ? [{ role: "system", content: system }] : [];
  let questions = [];
  for (const turn of chat.turns.filter((each) => !leftOut(each))) {
    if (turn.question !== questions.at(-1)) questions.push(turn.question);
    if (turn.state !== "complete") continue;
    all.push({ role: "user", content: questions.join("\n\n") }, { role: "assistant", content: turn.text });
    questions = [];
  }
  return [...all, { role: "user", content: questions.join("\n\n") }];
}

// Until its text begins, the gateway says what an answer is waiting for.
async function followProgress(turn, tag) {
  const waiting = () => turn.state === "running" && !turn.text;
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, PROGRESS_MS));
    if (!waiting()) return void delete turn.progress;
    turn.progress = (await getJson(`hearthnet/queries/${tag}`).catch(() => null))?.progress;
    draw(turn);
  }
}

// A file's text goes into the message, where the user sees all that will be sent.
async function attach(file) {
  awaitedFiles.add(file);
  notices.delete(subjectOf(file));
  showNotices();
  try {
    const text = await ((await file.slice(0, 5).text()) === "%PDF-" ? pdfText(file) : plainText(file));
    if (awaitedFiles.has(file)) {
      $("prompt").value = `${file.name}\n${text}\n\n${$("prompt").value}`;
      changed();
    }
  } catch (error) {
    if (awaitedFiles.has(file)) notices.set(subjectOf(file), `${file.name} was not attached. ${causeOf(error)}`);
  }
  awaitedFiles.delete(file);
  if (!awaitedFiles.size) notices.delete("early");
  showNotices();
  $("prompt").focus();
}

async function pdfText(file) {
  if (file.size > LARGEST_PDF) throw new Error(`It is over ${LARGEST_PDF >> 20} MiB. Attach a part of it.`);
  return (await (await call("hearthnet/text", { method: "POST", body: await file.arrayBuffer() })).json()).text;
}

async function plainText(file) {
  const bytes = await file.slice(0, LONGEST_PROMPT + 1).arrayBuffer();
  const tooLong = bytes.byteLength > LONGEST_PROMPT;
  try {
    // The start of a longer file may end within a character.
    const text = new TextDecoder("utf-8", { fatal: true }).decode(bytes, { stream: tooLong });
    if (!tooLong) return text;
  } catch {
    throw new Error("It is neither a PDF nor text in UTF-8.");
  }
  throw new Error("It is no PDF, and is longer than a prompt may be.");
}

async function answer(turn, refresh) {
  const controller = new AbortController();
  const { signal } = controller;
  const stopped = new Promise((resolve) => signal.addEventListener("abort", resolve));
  setRunning(controller);
  leaving = false;
  let leavePlace = null;
  const tag = crypto.getRandomValues(new Uint32Array(4)).join("-");
  try {
    leavePlace = await takePlace(signal, (queued) => draw(Object.assign(turn, { queued })));
    await Promise.race([refresh(), stopped]); // An earlier answer may have been disproved a moment ago.
    await findBans(signal); // The gateway waits for an outage to end, and then names it.
    followProgress(turn, tag);
    const reply = await call("v1/chat/completions", {
      method: "POST",
      signal,
      headers: {
        "Content-Type": "application/json",
        "Hearthnet-Hold": "calls", // This page shows links and images as text, and loads none.
        "Hearthnet-Tag": tag,
        ...($("audit").checked && { "Hearthnet-Audit": "always" }),
      },
      body: JSON.stringify({
        model: $("model").value,
        messages: messages(),
        stream: true,
        stream_options: { include_usage: true },
      }),
    });
    for await (const chunks of batches(reply)) {
      for (const chunk of chunks) add(turn, chunk);
      draw(turn);
      ownerOf(turn).forEach(keeping.save);
    }
    turn.state = "complete";
    await Promise.all(ownerOf(turn).map(keeping.change)); // What is shown as complete is still so after a reload.
  } catch (error) {
    turn.reason = causeOf(error);
    if (signal.aborted) turn.state = "stopped";
    else if (leaving && error instanceof TypeError) turn.state = "interrupted";
    else turn.state = "failed"; // `reviewTurns` learns whether jurors saw it.
    controller.abort();
    ownerOf(turn).forEach(keeping.save);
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
  const turns = keeping.all().flatMap((each) => each.turns);
  for (const turn of turns) turn.ledgerTime ??= network.ledger_time;
  for (const turn of turns.filter(({ state }) => state !== "running")) {
    const before = JSON.stringify([turn.state, turn.audit, turn.hosts]);
    let query = queries.find(({ id }) => turn.id?.endsWith(id));
    if (turn.audit === "pending") query ??= await getJson(`hearthnet/queries/${turn.id}`).catch(unlessKept);
    if (query) Object.assign(turn, { audit: query.audit, hosts: query.hosts, ledgerTime: Math.max(turn.ledgerTime, query.ledger_time ?? 0) });
    else if (turn.audit === "pending") turn.audit = "forgotten";
    if (turn.audit === "failed") Object.assign(turn, { failed: leftOut(turn), state: "disproved" });
    else if (turn.state === "complete" && distrusted(turn)) turn.state = "distrusted";
    if (before === JSON.stringify([turn.state, turn.audit, turn.hosts])) continue;
    draw(turn);
    ownerOf(turn).forEach(keeping.annotate);
  }
  // If no relay can give the verdicts now, the next round asks again.
  if (network.leased) findBans().catch(() => {});
}

// Asks for the bans since each unchecked answer. No verdict up to a turn's `ledgerTime` counts against it.
async function findBans(signal) {
  const unchecked = chat.turns.filter(({ state, audit }) => state === "complete" && audit !== "passed");
  if (!unchecked.length) return;
  const bans = await getJson(`hearthnet/bans?after=${Math.min(...unchecked.map((turn) => turn.ledgerTime ?? 0))}`, signal);
  for (const turn of unchecked) {
    const banned = bans.some(({ host, time }) => time > (turn.ledgerTime ?? 0) && turn.hosts.includes(host));
    if (!banned || turn.state !== "complete") continue;
    draw(Object.assign(turn, { state: "distrusted" }));
    ownerOf(turn).forEach(keeping.annotate);
  }
}

export function startChat(refresh) {
  // Asks in the place of the turns from `place` on.
  function ask(question, place = chat.turns.length) {
    const [old, replaced] = [chat, chat.turns.slice(place)];
    const count = replaced.length;
    if ((running && !count) || !question.trim()) return;
    chat.system = $("system").value;
    const retried = count && leftOut(replaced[0]) ? replaced[0].question : null;
    // A question that got nothing is only asked again, so there is no earlier version to keep.
    const bare = count === 1 && retried === question && !(replaced[0].text || replaced[0].thought || replaced[0].edit);
    const turn = { question, text: "", thought: "", state: "running", hosts: [] };
    clearNotices();
    if (bare) chat.turns.pop();
    else if (count) {
      branch(place);
      tell(`Replaced ${count === 1 ? "one turn" : `${count} turns`}. The earlier version is in your chats.`, old);
    }
    chat.turns.push(turn);
    if (!count) chat.draft = "";
    showChat(chat);
    changed();
    $("prompt").focus();
    answer(turn, refresh).then(() => {
      if (!chat.turns.includes(turn)) return;
      if (leftOut(turn) && !count && question.length <= LONGEST_SHOWN) $("prompt").value ||= question;
      if (turn.state === "complete" && $("prompt").value === retried) $("prompt").value = "";
      if (chat.draft !== $("prompt").value) keeping.save(Object.assign(chat, { draft: $("prompt").value }));
    });
  }

  $("composer").addEventListener("submit", (event) => {
    event.preventDefault();
    $("prompt").focus();
    if (!awaitedFiles.size) return ask($("prompt").value);
    notices.set("early", "A file is still being read. Send your message once its text is in it.");
    showNotices();
  });
  sendOnEnter($("prompt"));
  $("attach").addEventListener("click", () => $("file").click());
  $("file").addEventListener("change", ({ target }) => {
    for (const file of target.files) attach(file);
    target.value = "";
  });
  for (const box of ["system", "prompt"]) $(box).addEventListener("input", changed);
  addEventListener("keydown", ({ key, isComposing }) => {
    const taken = isComposing || document.querySelector("dialog[open]");
    if (key === "Escape" && !taken) running?.abort();
  });
  $("turns").addEventListener("click", ({ target }) => {
    if (!target.matches(".facts button:not(.copy)")) return;
    const turn = chat.turns[placeOf(target)];
    if (target.value === "again") ask(turn.question, placeOf(target));
    if (target.value === "edit") openEditor(turn).focus();
    if (target.value === "raw") draw(Object.assign(turn, { raw: !turn.raw }));
  });
  $("turns").addEventListener("input", ({ target }) => {
    chat.turns[placeOf(target)].edit = target.value;
    changed();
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
    delete chat.turns[placeOf(target)].edit;
    target.remove();
    $("prompt").focus();
    keeping.save(chat);
  });
  // Stop takes the place of Send, so it gets the second half of a double click.
  $("stop").addEventListener("click", (event) => {
    $("prompt").focus();
    if (event.detail < 2) running?.abort();
  });
  $("reset").addEventListener("click", () => {
    clearNotices();
    if (chat.turns.length || chat.draft || awaitedFiles.size) open(keeping.blank({ system: chat.system }));
    changed();
    $("prompt").focus();
  });
  $("earlier").addEventListener("click", () => open(offered));
  $("chats-open").addEventListener("click", () => {
    doomed = null;
    $("chats-dialog").showModal();
    showList();
  });
  $("chats-close").addEventListener("click", () => $("chats-dialog").close());
  $("chats").addEventListener("click", ({ target, detail }) => {
    const [action, name] = target.closest("button")?.value.split(" ") ?? [];
    const chosen = keeping.all().find((each) => each.name === name);
    if (!chosen) return;
    if (action === "open") {
      clearNotices();
      open(chosen);
      $("chats-dialog").close();
      $("prompt").focus();
    } else if (chosen !== doomed) doomed = chosen;
    else if (detail < 2) {
      // Half of a double click is no answer to the question.
      if (chosen === chat) open(keeping.blank());
      keeping.remove(chosen);
    }
    showList();
  });
  addEventListener("focus", keeping.check); // Another tab may have gone on with this chat.
  followEnd();
}
