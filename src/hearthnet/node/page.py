"""The page of a host, a relay, or any node that lacks its network's release. It keeps itself current."""

from base64 import b64encode
from collections.abc import Sequence
from hashlib import sha256
from html import escape

from aiohttp import web

from hearthnet.node.access import FROM_SCRIPT, PAGE_HEADERS
from hearthnet.node.condition import Cause, Problem, moment
from hearthnet.node.folder import Folder, network_name
from hearthnet.node.service import Service

_PAGE = """<!doctype html><html lang="en"><meta name="viewport" content="width=device-width">
<noscript><meta http-equiv="refresh" content="10"></noscript>
<title>Hearthnet {role}</title><style>{style}</style><script>{script}</script><h1>Your Hearthnet {role}</h1>
<div id="condition">{condition}</div><div>{button}</div><div>{details}<p><small>{id}{network}</small></div>"""
# A reload would lose the focus, and a command that is selected. It would also wait for ever on a frozen node.
# A success with another page is a gateway's chat, once that has its release. A second reload would
# call off a first that is slow.
_SCRIPT = """const parse = (html) => new DOMParser().parseFromString(html, "text/html");
function trouble(heading, words) {
  const page = parse('<div><section class="stops"><h2></h2><p></section></div><div></div><div></div>');
  page.querySelector("h2").textContent = heading;
  page.querySelector("p").textContent = words;
  return page;
}
async function look() {
  const headers = { "FROM_SCRIPT": "page" };
  const reply = await fetch(location.href, { headers, signal: AbortSignal.timeout(4000) });
  const text = await reply.text(), page = parse(text);
  if (page.getElementById("condition")) return page;
  if (reply.ok) {
    if (timer) location.reload();
    timer = clearInterval(timer);
    return document;
  }
  const { code, message } = JSON.parse(text).error;
  return trouble(code === "invalid_api_key" ? "It needs its key." : "It refuses this page.", message);
}
let timer = setInterval(async () => {
  const silence = "It has stopped, is restarting or is frozen, or can't be reached from here.";
  const page = await look().catch(() => trouble("It is not answering this page.", silence));
  const fresh = page.querySelectorAll("div");
  document.querySelectorAll("div").forEach((old, n) => {
    if (!old.isEqualNode(fresh[n])) old.replaceWith(fresh[n]);
  });
}, 5000)""".replace("FROM_SCRIPT", FROM_SCRIPT)
_BUTTON = '<form method="post" action="{}"><button>{}</button></form>'
_STYLE = """:root { color-scheme: light dark }
body { max-width: 42rem; margin: 2rem auto; padding: 1rem; font: 16px/1.55 system-ui, sans-serif }
section { margin: 1rem 0; padding: 0.1rem 1rem; border-left: 4px solid #2f9e68; background: #8881 }
.stops { border-color: #d6453d } .warns { border-color: #d19a1f }
h2 { font-size: 1.05rem } small, code { overflow-wrap: anywhere } code { user-select: all }
button { font: inherit; padding: 0.4rem 1.2rem }"""
_HEADERS = PAGE_HEADERS | {
    "Content-Security-Policy": (
        "default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'; connect-src 'self'; "
        f"script-src 'sha256-{b64encode(sha256(_SCRIPT.encode()).digest()).decode()}'"
    ),
    # With no referrer a form's Origin is "null", which counts as another site.
    "Referrer-Policy": "same-origin",
}


def render(service: Service, button: str) -> web.Response:
    problems = service.problems()
    if any(problem.cause is Cause.DROPPED for problem in problems):
        button = ""
    network = f"<br>in {escape(network_name(service.folder.genesis))}"
    return _page(service.folder, problems, service.all_well, button, service.details(), network)


def render_late(folder: Folder, problem: Problem) -> web.Response:
    reply = _page(folder, [problem], all_well="", button="", details=[], network="")
    reply.set_status(503)
    return reply


def _page(
    folder: Folder,
    problems: Sequence[Problem],
    all_well: str,
    button: str,
    details: Sequence[str],
    network: str,
) -> web.Response:
    role = folder.config.role
    stopped = any(problem.stops(role) for problem in problems)
    state = "<p><b>It is not ready.</b>" if stopped else f"<section><h2>{escape(all_well)}</h2></section>"
    page = _PAGE.format(
        role=role,
        style=_STYLE,
        script=_SCRIPT,
        condition="".join(_section(problem, role) for problem in problems) + state,
        button=button and _BUTTON.format(button, button.capitalize()),
        details="".join(f"<p>{escape(line)}" for line in details),
        id=folder.key.id.hex(),
        network=network,
    )
    return web.Response(text=page, content_type="text/html", headers=_HEADERS)


def _section(problem: Problem, role: str) -> str:
    parts = {
        "<h2>{}</h2>": problem.text,
        "<p><small>Since {}</small>": moment(problem.since) if problem.since else "",
        "<p>{}": problem.remedy,
        "<p><code>{}</code>": problem.command,
    }
    content = "".join(form.format(escape(text)) for form, text in parts.items() if text)
    return f'<section class="{"stops" if problem.stops(role) else "warns"}">{content}</section>'
