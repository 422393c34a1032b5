
// The space-time diagram: one column for each node, and one row for each step. Row 0 is the
// initial state, so step number N (index N - 1) is row N.

const execution = page.data;
/** The rows that show the violation. The last step of a deadlock may be unrelated to its frames. */
const VIOLATION_ROWS = execution.waiting_frames.length > 0
  ? execution.waiting_frames.map((frame) => (frame.step_index ?? -1) + 1)
  : execution.is_violation ? [execution.steps.length] : [];
const ROW_HEIGHT = 34;
const NUMBER_WIDTH = 36;
/** The lane of all clients, beside the indices of the nodes. */
const CLIENT_LANE = -1;
const MARKER_PATHS = {
  receive: "M-4.5 0a4.5 4.5 0 1 0 9 0a4.5 4.5 0 1 0-9 0",
  local: "M-4 0a4 4 0 1 0 8 0a4 4 0 1 0-8 0",
  timeout: "M0-7 7 0 0 7-7 0z",
  crash: "M3-10-7 2H-1L-3 10 7-2H1z",
  backup: "M-5-5H5V5H-5z",
  loss: "M-4-4 4 4M4-4-4 4",
};

function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.append(...children);
  return shape;
}

function createMarker(kind, x, y) {
  const transform = `translate(${x} ${y})`;
  return createShape("path", { class: `marker ${kind}`, d: MARKER_PATHS[kind], transform });
}

/** Draws an arrow that ends at the edge of the marker at `end`. A message of a node to itself is an arc. */
function createArrow(className, start, end) {
  const control = { x: start.x === end.x ? start.x - 22 : (start.x + end.x) / 2, y: (start.y + end.y) / 2 };
  const angle = Math.atan2(end.y - control.y, end.x - control.x);
  const [x, y] = [end.x - 5 * Math.cos(angle), end.y - 5 * Math.sin(angle)];
  const transform = `translate(${x} ${y}) rotate(${(angle * 180) / Math.PI})`;
  return createShape(
    "g",
    { class: `arrow ${className}` },
    createShape("path", { d: `M${start.x} ${start.y}Q${control.x} ${control.y} ${x} ${y}` }),
    createShape("polygon", { points: "0,0 -7,3 -7,-3", transform }),
  );
}

function listResponses(step) {
  return step.notes.filter((note) => note.startsWith("answers "));
}

function hasResponse(step) {
  return listResponses(step).length > 0;
}

/** The name of a frame contains its address. */
function isFrameName(name) {
  return name.includes("@");
}

/** Removes what the diagram already shows: the endpoints, the receiving name and the address of the frame. */
function summarizeStep(step) {
  const message = execution.messages[step.message_index];
  if (step.kind === "crash" && message) return "crashes and restarts with an old disk";
  if (!message) return step.description.replace(/@.*/, "");
  const content = message.is_request ? message.text : message.text.replace(/^\S+ -> \S+ (?:(\w+\.)\w+\.)?/, "$1");
  const verb = step.description.slice(0, -message.text.length);
  return verb === "receives " ? content : verb + content;
}

/** Returns what a row shows after the cause of its step: the responses, or else the new values of fields. */
function createEffect(step) {
  const responses = listResponses(step).map((response) => response.replace(/^answers .*? of client \d+:/, "answers"));
  if (responses.length > 0) return createElement("span", "effect response", responses.join(", "));
  return createElement("span", "effect", listNewValues(step).join(", "));
}

function listNewValues(step) {
  const changes = step.changes.filter(({ name }) => !isFrameName(name) && name !== "boot_nonce");
  return changes.map(({ name, after }) => `${name.replace(/^\w+\./, "")}: ${after ?? "none"}`);
}

/** Returns the rows of the steps that happen before `row`, including itself. */
function collectCauses(row) {
  const [causes, nodes] = [new Set([0, row]), new Set()];
  for (let index = row - 1; index >= 0; index--) {
    const step = execution.steps[index];
    if (!causes.has(index + 1) && !nodes.has(step.node)) continue;
    causes.add(index + 1);
    nodes.add(step.node);
    causes.add((execution.messages[step.message_index]?.send_index ?? -1) + 1);
  }
  return causes;
}

class Diagram {
  constructor(container, { hidesIdleNodes, onSelectRow, onSelectNode }) {
    this.container = container;
    this.activeNodes = new Set(execution.steps.map((step) => step.node));
    this.lanes = [...execution.nodes.keys()].filter((node) => !hidesIdleNodes || this.activeNodes.has(node));
    if (execution.messages.some((message) => message.is_request) || execution.steps.some(hasResponse)) {
      this.lanes.unshift(CLIENT_LANE);
    }
    const availableWidth = container.clientWidth * 0.6 - NUMBER_WIDTH;
    this.laneWidth = Math.max(22, Math.min(110, Math.floor(availableWidth / this.lanes.length)));
    this.width = NUMBER_WIDTH + this.laneWidth * this.lanes.length;
    /** The shapes, each with the row at which it appears and the rows that select it. */
    this.shapes = [];
    this.header = this.createHeader(onSelectNode);
    this.rows = [undefined, ...execution.steps].map((step, row) => this.createRow(step, row, onSelectRow));
    const body = createElement("div", "rows", ...this.rows, this.createLanes());
    body.style.minWidth = this.header.style.minWidth = `${this.width + 240}px`;
    container.replaceChildren(this.header, body);
  }

  getPoint(lane, row) {
    const x = NUMBER_WIDTH + (this.lanes.indexOf(lane) + 0.5) * this.laneWidth;
    return { x, y: (row + 0.5) * ROW_HEIGHT };
  }

  createHeader(onSelectNode) {
    const names = this.lanes.map((lane) => execution.nodes[lane]?.name ?? "clients");
    const nameWidth = 7 * Math.max(0, ...names.map((name) => name.length));
    const isRotated = nameWidth > this.laneWidth;
    const height = isRotated ? Math.min(160, 20 + nameWidth * 0.75) : 28;
    this.labels = this.lanes.map((lane, index) => {
      const label = createShape("text", {
        transform: `translate(${this.getPoint(lane, 0).x} ${height - 8}) rotate(${isRotated ? -50 : 0})`,
        "text-anchor": isRotated ? "start" : "middle",
      }, names[index]);
      if (lane !== CLIENT_LANE) {
        label.classList.add("node");
        label.classList.toggle("idle", !this.activeNodes.has(lane));
        label.addEventListener("click", () => onSelectNode(lane));
      }
      return label;
    });
    return createElement("div", "lane-names", createShape("svg", { width: this.width + 200, height }, ...this.labels));
  }

  createRow(step, row, onSelectRow) {
    const number = createElement("span", "row-number", String(row));
    Object.assign(number.style, { width: `${NUMBER_WIDTH}px`, marginRight: `${this.width - NUMBER_WIDTH}px` });
    const text = createElement("span", "row-text", ...(step ? [createElement("span", "", summarizeStep(step)), createEffect(step)] : ["initial state"]));
    const element = createElement("div", `row ${step?.kind ?? "muted"}`, number, text);
    element.style.height = `${ROW_HEIGHT}px`;
    element.classList.toggle("violation", VIOLATION_ROWS.includes(row));
    element.classList.toggle("continuation", execution.continuation_index === row - 1);
    if (step) element.title = [`${execution.nodes[step.node].name} ${step.description}`, ...listResponses(step), ...listNewValues(step)].join("\n");
    element.addEventListener("click", () => onSelectRow(row));
    return element;
  }

  createLanes() {
    // One more row holds the ends of the last step's arrows.
    const height = (this.rows.length + 1) * ROW_HEIGHT;
    const lines = this.lanes.map((lane) => {
      const { x } = this.getPoint(lane, 0);
      return createShape("line", { class: lane === CLIENT_LANE ? "lane clients" : "lane", x1: x, x2: x, y1: 0, y2: height });
    });
    execution.steps.forEach((step, index) => this.addArrows(step, index + 1));
    execution.steps.forEach((step, index) => {
      const { x, y } = this.getPoint(step.node, index + 1);
      this.addShape(createMarker(step.kind, x, y), index + 1);
      if (VIOLATION_ROWS.includes(index + 1)) {
        this.addShape(createShape("circle", { class: "violation-ring", cx: x, cy: y, r: 10 }), index + 1);
      }
    });
    const shapes = this.shapes.map(({ shape }) => shape);
    return createShape("svg", { class: "lanes", width: this.width, height }, ...lines, ...shapes);
  }

  addShape(shape, row, sendRow = row) {
    this.shapes.push({ shape, row, sendRow });
  }

  addArrows(step, row) {
    const point = this.getPoint(step.node, row);
    const received = execution.messages[step.message_index];
    if (received?.is_request) {
      this.addShape(createArrow("client", this.getPoint(CLIENT_LANE, row - 0.4), point), row);
    } else if (received) {
      const sendRow = (received.send_index ?? -1) + 1;
      const sender = execution.steps[sendRow - 1]?.node
        ?? execution.nodes.findIndex((node) => received.text.startsWith(`${node.name} `));
      const start = this.getPoint(sender >= 0 && this.lanes.includes(sender) ? sender : step.node, sendRow);
      this.addShape(createArrow(step.kind === "loss" ? "lost" : "", start, point), row, sendRow);
    }
    if (hasResponse(step)) {
      this.addShape(createArrow("client", point, this.getPoint(CLIENT_LANE, row + 0.4)), row);
    }
    // Most messages of a large counterexample never arrive, so only the selected step shows them.
    for (const message of step.sent_indices.map((index) => execution.messages[index])) {
      if (message.is_request || (message.end && message.end[1] !== "discarded")) continue;
      for (const node of message.destinations.filter((node) => node !== step.node && this.lanes.includes(node))) {
        this.addShape(createArrow("undelivered", point, this.getPoint(node, row + 0.9)), row);
      }
    }
  }

  selectRow(selectedRow, selectedNode, showsOnlyCauses) {
    const causes = showsOnlyCauses && collectCauses(selectedRow);
    const isDimmed = (row) => (causes ? !causes.has(row) : row > selectedRow);
    this.rows.forEach((element, row) => {
      element.classList.toggle("selected", row === selectedRow);
      element.classList.toggle("dimmed", isDimmed(row));
    });
    for (const { shape, row, sendRow } of this.shapes) {
      const isSelected = row === selectedRow || sendRow === selectedRow;
      shape.classList.toggle("selected", isSelected);
      shape.classList.toggle("dimmed", isDimmed(row) && !isSelected);
    }
    this.labels.forEach((label, index) => label.classList.toggle("selected", this.lanes[index] === selectedNode));
    revealElement(this.container, this.rows[selectedRow], this.header.offsetHeight);
  }
}
