// Builds the DOM. Every value from the cluster is inserted as text, never as markup.

/** Skips children that are null, undefined, false or empty. */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flat().filter(Boolean));
  return element;
}

export function createLink(parameters, content, properties = {}) {
  return createElement("a", { href: `#${new URLSearchParams(parameters)}`, ...properties }, content);
}

export const getStateClass = (state) => state.replaceAll(" ", "-");
export const createBadge = (state, text = state) => createElement("span", { className: `badge ${getStateClass(state)}` }, text);
export const createNote = (...children) => createElement("small", {}, ...children);
export const createSection = (title, ...children) => createElement("section", {}, createElement("h2", {}, title), ...children);

/** Each of `figures` is [label, value, note]. */
export function createFigures(figures) {
  return createElement("dl", { className: "figures" }, figures.map(([label, value, note]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value, createNote(note)))));
}

/** Each of `columns` has a `label`, `createCell(row)`, and optionally a `header` and a `className`. */
export function createTable(className, columns, rows) {
  const createCell = (column, row) => {
    const cell = createElement("td", { className: column.className ?? "" }, column.createCell(row));
    cell.dataset.label = column.label;
    return cell;
  };
  return createElement("table", { className },
    createElement("thead", {}, createElement("tr", {}, columns.map((column) =>
      createElement("th", { className: column.className ?? "" }, column.header ?? column.label)))),
    createElement("tbody", {}, rows.map((row) => createElement("tr", {}, columns.map((column) => createCell(column, row))))));
}

/** Replaces only the nodes that differ, which preserves the focus, the selection and a click in progress. */
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, [...child.childNodes]);
    else current.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}
