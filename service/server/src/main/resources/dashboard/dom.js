/** @typedef {Node | string | number} Content A string is always inserted as text. */

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/** Shows the characters with which a user's text could reorder the text that follows it. @param {string} text */
function escapeBidiControls(text) {
  return text.replace(/[\u202A-\u202E\u2066-\u2069]/g, (control) => `\\u${control.charCodeAt(0).toString(16)}`);
}

/** @param {string} tag @param {Content[]} children @param {Record<string, string | number>} [attributes] */
export function createElement(tag, children, attributes = {}, namespace = 'http://www.w3.org/1999/xhtml') {
  const element = document.createElementNS(namespace, tag);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, String(value)));
  element.append(...children.filter((child) => child !== '').map((child) => (child instanceof Node ? child : escapeBidiControls(String(child)))));
  return element;
}

/** @param {string} state @param {string} [label] */
export function createBadge(state, label = state) {
  return createElement('span', [label], { class: `state ${state}` });
}

/** `target` has the `data-` attribute that says what a click shows. @param {string} label @param {Record<string, string>} target */
export function createLink(label, target) {
  return createElement('button', [label], { class: 'link', ...target });
}

/**
 * Makes the element `id` contain `children`. It changes only what differs, so that selected text stays selected.
 * @param {string} id @param {Content[]} children
 */
export function renderChildren(id, children) {
  patchChildren(getElement(id), createElement('div', children));
}

/** Matches children by tag and `data-key`, so that a new first row does not rewrite the rows below it. @param {Node} parent @param {Node} model */
function patchChildren(parent, model) {
  /** @param {Node} node */
  const getKey = (node) => (node instanceof Element ? `${node.nodeName} ${node.getAttribute('data-key')}` : node.nodeName);
  const expectedChildren = [...model.childNodes];
  const expectedKeys = new Set(expectedChildren.map(getKey));
  [...parent.childNodes].filter((child) => !expectedKeys.has(getKey(child))).forEach((child) => child.remove());
  let current = parent.firstChild;
  for (const expected of expectedChildren) {
    if (current && getKey(current) === getKey(expected)) {
      patchNode(current, expected);
      current = current.nextSibling;
    } else {
      parent.insertBefore(expected, current);
    }
  }
  while (parent.childNodes.length > expectedChildren.length) parent.lastChild?.remove();
}

/** @param {Node} node @param {Node} model */
function patchNode(node, model) {
  if (node.isEqualNode(model)) return;
  if (node instanceof Element && model instanceof Element) {
    node.getAttributeNames().filter((name) => !model.hasAttribute(name)).forEach((name) => node.removeAttribute(name));
    [...model.attributes].forEach(({ name, value }) => node.setAttribute(name, value));
    patchChildren(node, model);
  } else if (node instanceof Text && model instanceof Text) {
    let prefixLength = 0;
    while (prefixLength < node.length && node.data[prefixLength] === model.data[prefixLength]) prefixLength++;
    node.replaceData(prefixLength, node.length, model.data.slice(prefixLength));
  }
}
