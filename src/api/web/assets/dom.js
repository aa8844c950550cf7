// Every element is built here, from nodes and never from markup, so names from users stay text.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  set(element, attributes);
  element.append(...children);
  return element;
}

export function html(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
}

export function set(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) {
    if (element.getAttribute(name) !== String(value)) element.setAttribute(name, value);
  }
}

/** Writing the same text or flag again would have the browser lay the page out again. */
export function write(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

export const reveal = (element, visible) => element.toggleAttribute('hidden', !visible);

/** Makes `children` the content of `parent`. What is unchanged stays, and so keeps its focus. */
export function show(parent, children) {
  children.forEach((child, index) => {
    const old = parent.children[index];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

export function figure(value, name, tone = 'normal') {
  return html('div', { class: tone }, html('dt', {}, name), html('dd', {}, value));
}

export const controllerLink = (name) => `#${new URLSearchParams({ controller: name })}`;
export const number = (value) => value.toLocaleString('en-US');
export const count = (amount, noun) => `${number(amount)} ${noun}${amount === 1 ? '' : 's'}`;
export const clock = (time) => new Date(time).toLocaleTimeString('en-GB');
