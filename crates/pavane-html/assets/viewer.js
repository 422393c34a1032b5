
// The selected step, its details and the controls.

/** `node` is the node that the panel and the step controls follow, if any. */
const view = { row: 0, node: null, panel: "source", site: null, diagram: null };

/** Returns the sites of a step, beginning with the statement that receives its message. */
function listSites(step) {
  const { receive_site: receive, sites } = step;
  const isListed = (site) => site.location === receive.location;
  return receive && !sites.some(isListed) ? [receive, ...sites] : sites;
}

const CRATE_COUNT = new Set(execution.steps.flatMap(listSites).map(({ location }) => location.split("/")[0])).size;

function createStepLink(prefix, index) {
  return createLink(`${prefix} step ${index + 1}`, () => selectRow(index + 1));
}

function createMessage(message) {
  const [index, cause] = message.end ?? [];
  const end = cause ? createStepLink(`${cause} in`, index) : createElement("span", "muted", "never delivered");
  return createElement("div", "entry code", message.text, "  ", end);
}

function createSection(heading, entries) {
  return entries.length === 0 ? [] : [createElement("h2", "", heading), ...entries];
}

/** Keeps the crate's directory if the execution has sources of several crates. */
function formatLocation({ location }) {
  return location.replace(CRATE_COUNT > 1 ? /(?<=^|\/)src\// : /^(.*\/)?src\//, "");
}

function createSite(site) {
  const link = createLink(formatLocation(site), () => updateView({ site, panel: "source" }));
  const prefix = site.kind === "crash point" ? "blocked at " : "";
  return createElement("div", "code", link, ` ${prefix}${site.description}`);
}

function createWaitingFrames() {
  const frames = execution.waiting_frames.filter((frame) => (frame.step_index ?? -1) + 1 === view.row);
  return createSection("Waits from here to the end", frames.map(({ field }) => createEntry("waiting", ...field)));
}

function createDetails(step) {
  if (!step) {
    return [
      createElement("div", "code", "The initial state, after the scenario's setup"),
      ...createWaitingFrames(),
      ...createSection("Monitors", execution.monitors.map(([name, value]) => createEntry("", name, value))),
      ...createSection("Requests and messages", execution.messages.filter((message) => message.send_index === null).map(createMessage)),
    ];
  }
  const heading = createElement("div", "code", `${view.row}. ${execution.nodes[step.node].name} ${step.description}`);
  const sendIndex = execution.messages[step.message_index]?.send_index ?? null;
  const isFrame = (change) => isFrameName(change.name);
  const sent = step.sent_indices.map((index) => execution.messages[index]);
  return [
    heading,
    ...(sendIndex === null ? [] : [createStepLink("sent in", sendIndex)]),
    ...createWaitingFrames(),
    ...createSection("State changes", step.changes.filter((change) => !isFrame(change)).map(createChange)),
    ...createSection("Responses, events and choices", step.notes.map((note) => createElement("div", "entry code", note))),
    ...createSection("Monitors", step.monitor_changes.map(createChange)),
    ...createSection("Choreography", listSites(step).map(createSite)),
    ...createSection("Sends", sent.filter((message) => !message.is_request).map(createMessage)),
    ...createSection("The client's next request", sent.filter((message) => message.is_request).map(createMessage)),
    ...createSection("Frames", step.changes.filter(isFrame).map(createChange)),
  ];
}

function showSource(panel, sites) {
  const focus = view.site ?? sites[0];
  const sitesInFile = sites.filter((site) => site.file === focus.file);
  const lines = createSourceLines(focus.file, sitesInFile);
  for (const site of sitesInFile) {
    lines.get(site.line)?.classList.add(site.kind === "crash point" ? "blocked" : "executed");
  }
  // The panel keeps its scroll position between steps in one procedure.
  const { scrollTop } = panel;
  panel.replaceChildren(...lines.values());
  for (const edit of execution.source_edits.filter(({ file }) => file === focus.file)) {
    for (let offset = 0; offset < edit.line_count; offset++) lines.get(edit.first_line + offset)?.classList.add("mutated");
    const removed = edit.removed_lines.map((text) => createSourceLine("\u2212", text));
    removed.forEach((line) => line.classList.add("removed"));
    lines.get(edit.first_line)?.before(...removed);
  }
  panel.scrollTop = scrollTop;
  if (lines.has(focus.line)) revealElement(panel, lines.get(focus.line), 20);
  return formatLocation(focus);
}

/** Fills the panel below the details, and returns its caption. */
function showPanel(panel, step, node) {
  const sites = step ? listSites(step) : [];
  // The initial state and some crashes run no statement.
  const name = view.panel === "source" && sites.length === 0 && !view.site ? "node" : view.panel;
  for (const tab of document.querySelectorAll("[role=tab]")) {
    tab.setAttribute("aria-selected", tab.dataset.panel === name);
  }
  if (name === "source") return showSource(panel, sites);
  if (name === "fields") {
    panel.replaceChildren(...createComparison(view.row));
    return `after step ${view.row}`;
  }
  if (name === "node") {
    panel.replaceChildren(...(execution.nodes[node] ? createNodeState(node, view.row) : []));
    return `${execution.nodes[node]?.name ?? ""} after step ${view.row}`;
  }
  const messages = execution.messages.filter((message) =>
    (message.send_index ?? -1) < view.row && (message.end?.[0] ?? Infinity) >= view.row);
  panel.replaceChildren(...messages.map(createMessage));
  return `${formatCount(messages.length, "message")} after step ${view.row}`;
}

/** Returns the row that each step control selects, among those of the followed node. */
function findTargetRows() {
  const rows = [0, ...execution.steps.flatMap((step, index) => ((view.node ?? step.node) === step.node ? [index + 1] : []))];
  const [previous, next] = [rows.findLast((row) => row < view.row), rows.find((row) => row > view.row)];
  return { first: 0, previous: previous ?? view.row, next: next ?? view.row, last: rows.at(-1) };
}

function updateView(changes = {}) {
  if (changes.panel && changes.panel !== view.panel) getElement("panel").scrollTop = 0;
  Object.assign(view, changes);
  const step = execution.steps[view.row - 1];
  const node = view.node ?? step?.node ?? 0;
  getElement("position").textContent = `Step ${view.row} of ${execution.steps.length}`;
  getElement("slider").value = view.row;
  for (const [id, row] of Object.entries(findTargetRows())) getElement(id).disabled = row === view.row;
  getElement("unfollow").hidden = view.node === null;
  getElement("unfollow").textContent = `Stop following ${execution.nodes[node]?.name}`;
  getElement("details").replaceChildren(...createDetails(step));
  getElement("panel-caption").textContent = showPanel(getElement("panel"), step, node);
  view.diagram.selectRow(view.row, node, getElement("show-causes").checked);
}

function selectRow(row) {
  getElement("details").scrollTop = 0;
  updateView({ row: Math.max(0, Math.min(execution.steps.length, row)), site: null });
  // Browsers refuse this in some frames, and after many calls. The link is only a convenience.
  try {
    history.replaceState(null, "", `#step-${view.row}`);
  } catch {}
}

function createDiagram() {
  view.diagram = new Diagram(getElement("diagram"), {
    hidesIdleNodes: getElement("hide-idle").checked,
    onSelectRow: selectRow,
    onSelectNode: (node) => updateView({ node: node === view.node ? null : node, panel: "node" }),
  });
  updateView();
}

function selectLinkedRow() {
  const linkedRow = location.hash.match(/^#step-(\d+)$/)?.[1];
  selectRow(Number(linkedRow ?? VIOLATION_ROWS[0] ?? execution.steps.length));
}

function showHeader() {
  document.title = getElement("title").textContent = execution.title;
  const remarks = [formatCount(execution.nodes.length, "node"), ...execution.remarks];
  if (execution.cycle_index !== null) remarks.push(`The steps from ${execution.cycle_index + 1} on can repeat for ever`);
  if (execution.omitted_step_count > 0) remarks.push(`${execution.omitted_step_count} further steps are not shown`);
  getElement("remarks").textContent = remarks.join(" \u00b7 ");
  for (const { file, first_line: line } of execution.source_edits) {
    const site = { file, line, location: `${file}:${line}` };
    getElement("remarks").append(" \u00b7 ", createLink(`mutated at ${formatLocation(site)}`, () => updateView({ site, panel: "source" })));
  }
  getElement("result").textContent = execution.result;
  getElement("result").classList.toggle("violation", execution.is_violation);
  getElement("slider").max = execution.steps.length;
  const kinds = Object.keys(MARKER_PATHS).filter((kind) => execution.steps.some((step) => step.kind === kind));
  getElement("legend").append(...kinds.map((kind) =>
    createElement("span", "", createShape("svg", { width: 16, height: 18 }, createMarker(kind, 8, 9)), kind)));
}

function addListeners() {
  const keys = { Home: "first", ArrowLeft: "previous", ArrowUp: "previous", ArrowRight: "next", ArrowDown: "next", End: "last" };
  for (const id of Object.keys(findTargetRows())) {
    getElement(id).addEventListener("click", () => selectRow(findTargetRows()[id]));
  }
  addEventListener("keydown", (event) => {
    if (!keys[event.key] || event.altKey || event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    selectRow(findTargetRows()[keys[event.key]]);
  });
  for (const tab of document.querySelectorAll("[role=tab]")) {
    tab.addEventListener("click", () => updateView({ panel: tab.dataset.panel }));
  }
  getElement("slider").addEventListener("input", (event) => selectRow(Number(event.target.value)));
  getElement("unfollow").addEventListener("click", () => updateView({ node: null }));
  getElement("show-causes").addEventListener("change", () => updateView());
  getElement("hide-idle").addEventListener("change", createDiagram);
  addEventListener("resize", createDiagram);
  addEventListener("hashchange", selectLinkedRow);
}

showHeader();
addListeners();
createDiagram();
selectLinkedRow();
