// Updates <main> from a new rendering. Unchanged nodes stay, and so does a selection of their text.
const REFRESH_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;

function updateNode(node, source) {
  if (node.nodeType !== Node.ELEMENT_NODE) {
    if (node.nodeValue !== source.nodeValue) node.nodeValue = source.nodeValue;
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!source.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of source.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  updateChildren(node, source);
}

// Children with an id are matched by it, and the others by their position between those.
function updateChildren(node, source) {
  let current = node.firstChild;
  const removeUntil = (end) => {
    while (current !== end) {
      const next = current.nextSibling;
      current.remove();
      current = next;
    }
  };
  for (const child of [...source.childNodes]) {
    let match = current;
    while (child.id && match && match.id !== child.id) match = match.nextSibling;
    if (match && match.nodeName === child.nodeName && match.id === child.id) {
      removeUntil(match);
      updateNode(match, child);
      current = match.nextSibling;
    } else {
      node.insertBefore(child, current);
    }
  }
  removeUntil(null);
}

async function refreshPage() {
  const warning = document.getElementById("disconnected");
  try {
    const response = await fetch(location.pathname, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    if (!response.ok) throw new Error(`HTTP status is ${response.status}`);
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    updateNode(document.querySelector("main"), page.querySelector("main"));
    warning.hidden = true;
  } catch {
    warning.hidden = false;
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

setTimeout(refreshPage, REFRESH_INTERVAL_MS);
