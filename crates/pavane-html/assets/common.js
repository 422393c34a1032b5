"use strict";

const page = JSON.parse(document.getElementById("page-data").textContent);
const sources = new Map(Object.entries(page.sources));

function getElement(id) {
  return document.getElementById(id);
}

/** Creates an element. A string among `children` becomes a text node, never markup. */
function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function createLink(text, onClick) {
  const button = createElement("button", "link", text);
  button.addEventListener("click", onClick);
  return button;
}

function formatCount(count, noun) {
  return `${count} ${noun}${count === 1 ? "" : "s"}`;
}

/** Returns one element for each line of `file`. Without its text, only the lines of `sites` exist. */
function createSourceLines(file, sites) {
  const texts = sources.has(file)
    ? sources.get(file).replace(/\r?\n$/, "").split(/\r?\n/).map((text, index) => [index + 1, text])
    : sites.map((site) => [site.line, site.description]).sort((left, right) => left[0] - right[0]);
  return new Map(texts.map(([number, text]) => [number, createSourceLine(number, text)]));
}

function createSourceLine(number, text) {
  const code = createElement("span", "line-text", text);
  // A wrapped line continues to the right of its indentation.
  const indentation = Math.min(text.length - text.trimStart().length + 4, 24);
  Object.assign(code.style, { paddingLeft: `${indentation}ch`, textIndent: `-${indentation}ch` });
  const className = text.trimStart().startsWith("//") ? "line comment" : "line";
  return createElement("div", className, createElement("span", "line-number", String(number)), code);
}

/** Scrolls `container` so that `element` is a third of the way down, unless it is well visible. */
function revealElement(container, element, topMargin = 0) {
  const [outer, inner] = [container.getBoundingClientRect(), element.getBoundingClientRect()];
  if (inner.top < outer.top + topMargin || inner.bottom > outer.bottom - 40) {
    container.scrollTop += inner.top - outer.top - topMargin - (outer.height - topMargin) / 3;
  }
}
