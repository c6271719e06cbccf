// Markdown as elements. markdown-it only parses: no HTML is ever built as a string, so a host's text can
// become nothing but text nodes and the tags listed here.
// Links and images show their address and do nothing, since a visit would give that site the user's address.

import { copyButton, make } from "./common.js";
import markdownit from "./vendor/markdown-it.js";

// One reference could repeat a long address thousands of times, so references stay as they were typed.
// So do escapes, which `text_join` would resolve, since a backslash is mostly part of a path or formula.
const parser = markdownit({ html: false }).disable(["reference", "text_join"]);
parser.validateLink = () => true;
parser.normalizeLink = (address) => address;

const PLAIN_TAGS = "p blockquote ul ol li table thead tbody tr th td em strong s".split(" ");
const HEADINGS = { h1: "h3", h2: "h3", h3: "h4", h4: "h4", h5: "h4", h6: "h4" };

// CommonMark finds emphasis in 2*3*4, and would show 234. It also finds some in __init__.
function isLiteral(tokens, opening) {
  const { markup, level } = tokens[opening];
  if (!markup.startsWith("*")) return markup === "__";
  let closing = opening + 1;
  while (tokens[closing].level > level) closing++;
  const text = (token) => (token?.type === "text" ? token.content : "");
  const [before, first, after] = [opening - 1, opening + 1, closing + 1].map((place) => text(tokens[place]));
  return /[\p{sc=Latin}\p{sc=Greek}\p{N}_)\]}%/!.]/u.test(before.slice(-1)) || /^[)/.,]/.test(first) || /^\d/.test(after);
}

const withAddress = (label, address) => make("span", "", label, " ", make("code", "", address));

// Each opening token gives the element for its contents, and what follows that element.
function open(tokens, n) {
  const token = tokens[n];
  if (token.type === "link_open") {
    return token.markup === "autolink" ? [make("code")] : [make("span"), withAddress("", token.attrGet("href"))];
  }
  if (["em", "strong"].includes(token.tag) && isLiteral(tokens, n)) return [make("span", "", token.markup), token.markup];
  const element = make(PLAIN_TAGS.includes(token.tag) && !token.hidden ? token.tag : (HEADINGS[token.tag] ?? "span"));
  if (token.tag === "li" && token.info) {
    // An item's number may be a year, or the whole answer, so it is shown as written and given room.
    element.value = token.info;
    element.style.listStyleType = JSON.stringify(`${token.info}${token.markup} `);
    element.style.marginInlineStart = `${token.info.length - 1}ch`;
  }
  const align = token.attrGet("style")?.split(":")[1];
  if (align) element.className = `align-${align}`;
  return [element];
}

function leaf(token) {
  switch (token.type) {
    case "inline":
      return build(token.children);
    case "fence":
    case "code_block": {
      const code = token.content.replace(/\n$/, "");
      return make("div", "code", make("pre", "", make("code", "", code)), copyButton(code));
    }
    case "code_inline":
      return make("code", "", token.content);
    case "image":
      return withAddress(token.content, token.attrGet("src"));
    case "softbreak":
    case "hardbreak":
      return "\n";
    case "text_special":
      return token.info === "escape" ? token.markup : token.content;
    case "hr":
      return make("hr");
    default:
      return token.content;
  }
}

function build(tokens) {
  const parents = [new DocumentFragment()];
  tokens.forEach((token, n) => {
    if (token.nesting < 0) return parents.pop();
    const nodes = token.nesting ? open(tokens, n) : [leaf(token)];
    parents.at(-1).append(...nodes);
    if (token.nesting) parents.push(nodes[0]);
  });
  return parents[0];
}

// Deeper text is shown as it is. markdown-it leaves out blocks past 100, and a very deep tree crashes a tab.
const MAX_DEPTH = 64;

const tooDeep = (tokens) => {
  let depth = 0;
  return tokens.some((token) => (depth += token.nesting) > MAX_DEPTH || tooDeep(token.children ?? []));
};

const ink = (text) => text.replace(/[\s|>\\]/g, "").length;

// markdown-it drops the cells that a row has beyond its table's heading, as after the bar of `ls | wc`.
function dropsCells(tokens, text) {
  const lines = text.split(/\r\n?|\n/);
  let missing = 0;
  tokens.forEach((token, n) => {
    if (token.type === "tr_open" && tokens[n + 1].tag === "td") missing += ink(lines[token.map[0]]);
    if (token.type === "td_open") missing -= ink(tokens[n + 1].content);
  });
  return missing > 0;
}

export function markdown(text) {
  const tokens = parser.parse(text, {});
  return tooDeep(tokens) || dropsCells(tokens, text) ? [make("p", "", text)] : Array.from(build(tokens).children);
}
