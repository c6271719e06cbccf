"""The page at a host's or relay's local address. It keeps itself current."""

from base64 import b64encode
from hashlib import sha256
from html import escape

from aiohttp import web

from hearthnet.node.access import PAGE_HEADERS
from hearthnet.node.condition import Cause, Problem, moment
from hearthnet.node.folder import network_name
from hearthnet.node.service import Service

_PAGE = """<!doctype html><html lang="en"><meta name="viewport" content="width=device-width">
<noscript><meta http-equiv="refresh" content="10"></noscript>
<title>Hearthnet {role}</title><style>{style}</style><script>{script}</script><h1>Your Hearthnet {role}</h1>
<div>{condition}</div><div>{button}</div><div>{details}<p><small>{id}<br>in {network}</small></div>"""
# A reload would lose the focus, and a command that is selected. It would also wait for ever on a frozen node.
_SCRIPT = """const SILENT = `<div><section class="stops"><h2>It is not answering this page.</h2>
<p>It has stopped or is frozen, or can't be reached from here.</section></div><div></div><div></div>`;
setInterval(async () => {
  const html = await fetch(location.href, { signal: AbortSignal.timeout(4000) })
    .then((reply) => (reply.ok ? reply.text() : SILENT)).catch(() => SILENT);
  const fresh = new DOMParser().parseFromString(html, "text/html").querySelectorAll("div");
  document.querySelectorAll("div").forEach((old, n) => {
    if (!old.isEqualNode(fresh[n])) old.replaceWith(fresh[n]);
  });
}, 5000)"""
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
    role = service.folder.config.role
    problems = service.problems()
    sections = [_section(problem, role) for problem in problems]
    if any(problem.cause is Cause.DROPPED for problem in problems):
        button = ""
    page = _PAGE.format(
        role=role,
        style=_STYLE,
        script=_SCRIPT,
        condition="".join(sections) or f"<section><h2>{service.all_well}</h2></section>",
        button=button and _BUTTON.format(button, button.capitalize()),
        details="".join(f"<p>{escape(line)}" for line in service.details()),
        id=service.id.hex(),
        network=escape(network_name(service.folder.genesis)),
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
