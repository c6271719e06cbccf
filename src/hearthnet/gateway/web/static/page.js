import { lostTouch, restore, reviewTurns, startChat } from "./chat.js";
import { $, getJson, recall, remember } from "./common.js";
import { distrusted, drawNetwork, drawNothingKnown, drawQueries, followVerdicts } from "./network.js";

const REFRESH_MS = 1500;

function setState(tone, words, cause = "") {
  $("state").className = `badge ${tone}`;
  if ($("state").textContent !== words) $("state").textContent = words;
  if ($("cause").textContent !== cause) $("cause").textContent = cause;
}

function offerModels(names) {
  const select = $("model");
  if (names.join() === Array.from(select.options, (option) => option.value).join()) return;
  const chosen = select.value || recall("model");
  select.replaceChildren(...names.map((name) => new Option(name, name, false, name === chosen)));
}

async function refresh() {
  try {
    const asked = ["status", "hearthnet/network", "hearthnet/queries"].map((path) => getJson(path));
    const [status, network, queries] = await Promise.all([...asked, restore()]);
    $("key-dialog").close();
    offerModels(network.models);
    const cause = status.ready ? network.causes[$("model").value] : status.progress;
    const held = status.held_refusals?.[$("model").value];
    if (cause) setState("wary", "Not ready", cause);
    else if (held) setState("wary", "Plain answers only", held);
    else setState("good", "Ready", status.problems[0]?.text);
    if ($("advice").textContent !== status.advice) $("advice").textContent = status.advice;
    $("advice").hidden = !status.advice;
    drawNetwork(network, status);
    drawQueries(queries);
    await reviewTurns(queries, distrusted, network);
    followVerdicts(network.verdict_count);
  } catch (error) {
    drawNothingKnown();
    lostTouch(error);
    if (typeof error.code !== "string") return setState("bad", "Gateway not answering");
    if (error.code !== "invalid_api_key") {
      $("key-dialog").close();
      return setState("bad", "Not ready", error.message);
    }
    setState("bad", "Needs its key");
    $("key-refused").hidden = !recall("key");
    $("key-dialog").showModal();
  }
}

$("key-form").addEventListener("submit", (event) => {
  event.preventDefault();
  remember("key", $("key").value.trim());
  $("key").value = "";
  refresh();
});
$("model").addEventListener("change", () => remember("model", $("model").value));
$("audit").addEventListener("change", () => remember("audit", $("audit").checked));
$("audit").checked = recall("audit") === "true";
$("query-close").addEventListener("click", () => $("query-dialog").close());
startChat(refresh);

for (;;) {
  if (!document.hidden) await refresh();
  await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
}
