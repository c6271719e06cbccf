// Everything that a host or the ledger wrote enters the page through `make`, as a text node.

export const $ = (id) => document.getElementById(id);

export function make(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export const badge = (tone, ...children) => make("span", `badge ${tone}`, ...children);

export function nodeName(id) {
  const name = make("code", "", id.slice(0, 8));
  name.title = id;
  return name;
}

export function copyButton(text) {
  const button = make("button", "link copy", "Copy");
  button.value = text;
  // Browsers give the clipboard only to pages on loopback or https.
  button.hidden = !navigator.clipboard;
  button.addEventListener("click", async () => {
    await navigator.clipboard.writeText(text);
    button.textContent = "Copied";
    setTimeout(() => (button.textContent = "Copy"), 1500);
  });
  return button;
}

// Replacing what hasn't changed would lose the user's selection. A button's successor, by its value, gets its focus.
export function show(parent, children) {
  const focused = document.activeElement;
  const old = Array.from(parent.children);
  children.forEach((child, n) => {
    if (!old[n]) parent.append(child);
    else if (!child.isEqualNode(old[n])) old[n].replaceWith(child);
  });
  for (const extra of old.slice(children.length)) extra.remove();
  if (!focused || focused.isConnected) return;
  Array.from(parent.querySelectorAll("button")).find(({ value }) => value === focused.value)?.focus({ preventScroll: true });
}

const AUDITS = {
  not_drawn: ["", "not drawn for audit"],
  pending: ["wary", "audit pending"],
  forgotten: ["", "audit result unknown"],
  undecided: ["wary", "audit undecided"],
  passed: ["good", "audit passed"],
  failed: ["bad", "audit failed"],
};

export const auditBadge = (state) => badge(...AUDITS[state]);

// What this tab remembers across a reload. Never as properties of `sessionStorage`, where `key` is a method.
export const recall = (name) => sessionStorage.getItem(name);
export const remember = (name, value) => sessionStorage.setItem(name, value);

// The gateway can't read a request with a longer header. Such a key is left out, and so refused as any wrong one.
const LONGEST_KEY = 8160;

// Raises an Error with the gateway's own message and code if the reply is a refusal.
export async function call(path, { headers, ...options } = {}) {
  // Browsers differ in the bytes that they send for a header that is not ASCII.
  const key = encodeURIComponent(recall("key") ?? "");
  if (key && key.length <= LONGEST_KEY) headers = { ...headers, Authorization: `Bearer ${key}` };
  const reply = await fetch(path, { ...options, headers }).catch((error) => {
    throw options.signal?.reason?.name === "TimeoutError" ? new Error("The gateway is not answering.") : error;
  });
  if (reply.ok) return reply;
  const error = (await reply.json().catch(() => null))?.error;
  if (error?.code === "invalid_api_key") error.message = "The gateway needs its key.";
  throw Object.assign(new Error(error?.message ?? `The gateway replied ${reply.status}.`), { code: error?.code });
}

// For a `catch`, where the gateway may have forgotten what was asked for.
export const unlessKept = (error) => (error.code === "not_kept" ? null : Promise.reject(error));

// A gateway that is frozen takes connections and says nothing.
const PATIENCE_MS = 4000;

export const getJson = async (path, signal = AbortSignal.timeout(PATIENCE_MS)) => (await call(path, { signal })).json();
