// Builds the page from nodes. Strings only ever become text, never markup.

const SVG = "http://www.w3.org/2000/svg";

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element[name] = value;
    else if (value !== undefined) element.setAttribute(name, value);
  }
  element.append(...present(children).map(inOrder));
  return element;
}

/** A direction mark in a name would make the SQL under review read as other SQL. */
function inOrder(child) {
  return typeof child === "string" ? child.replace(/[\u202A-\u202E\u2066-\u2069]/g, "?") : child;
}

function present(children) {
  return [children].flat(Infinity).filter((child) => child || child === 0);
}

export function h(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS(SVG, tag), attributes, children);
}

/** Makes a parent's children match, keeping the nodes that do, with their focus and scroll. */
export function render(parent, children) {
  const wanted = present(children);
  wanted.forEach((next, index) => {
    const current = parent.childNodes[index];
    if (!current) {
      parent.append(next);
    } else if (next instanceof Element && current.cloneNode().isEqualNode(next.cloneNode())) {
      current.onclick = next.onclick;
      render(current, [...next.childNodes]);
    } else if (!current.isEqualNode(next)) {
      current.replaceWith(next);
    }
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}
