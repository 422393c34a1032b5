
// The states of the nodes, and their differences.

/** The largest table of the token comparison. Beyond it, a change is shown as one replacement. */
const DIFFERENCE_CELL_LIMIT = 1_000_000;

/** Returns the fields of `node` after `row` steps. */
function computeFields(node, row) {
  const fields = new Map(execution.nodes[node].fields);
  for (const step of execution.steps.slice(0, row).filter((step) => step.node === node)) {
    for (const { name, after } of step.changes) {
      if (after === null) fields.delete(name);
      else fields.set(name, after);
    }
  }
  return fields;
}

/** Returns runs `[tag, text]` that turn `before` into `after`, by their longest common subsequence of tokens. */
function computeDifference(before, after) {
  const [left, right] = [before, after].map((text) => text.match(/[\p{L}\p{N}_]+|[^]/gu) ?? []);
  const replacement = [["del", before], ["ins", after]];
  if (left.length * right.length > DIFFERENCE_CELL_LIMIT) return replacement;
  const lengths = Array.from({ length: left.length + 1 }, () => new Uint32Array(right.length + 1));
  for (let i = left.length - 1; i >= 0; i--) {
    for (let j = right.length - 1; j >= 0; j--) {
      lengths[i][j] = left[i] === right[j] ? lengths[i + 1][j + 1] + 1 : Math.max(lengths[i + 1][j], lengths[i][j + 1]);
    }
  }
  const runs = [];
  for (let i = 0, j = 0; i < left.length || j < right.length;) {
    let [tag, token] = ["span", left[i]];
    if (left[i] === right[j]) [i, j] = [i + 1, j + 1];
    else if (j === right.length || (i < left.length && lengths[i + 1][j] >= lengths[i][j + 1])) [tag, i] = ["del", i + 1];
    else [tag, token, j] = ["ins", right[j], j + 1];
    if (runs.at(-1)?.[0] === tag) runs.at(-1)[1] += token;
    else runs.push([tag, token]);
  }
  // One shared token is a coincidence, such as the `None` inside a value that replaces `None`.
  return lengths[0][0] > 1 ? runs : replacement;
}

function createEntry(className, name, ...value) {
  return createElement("div", `entry code ${className}`, createElement("span", "entry-name", name), " ", ...value);
}

function createChange({ name, before, after }) {
  if (before === null) return createEntry("added", `+ ${name}`, after);
  if (after === null) return createEntry("removed", `- ${name}`, createElement("span", "muted", before));
  const runs = computeDifference(before, after);
  const createVersion = (omittedTag) =>
    runs.filter(([tag]) => tag !== omittedTag).map(([tag, text]) => createElement(tag, "", text));
  if (before.length + after.length < 48) {
    return createEntry("changed", `~ ${name}`, ...createVersion("ins"), " \u2192 ", ...createVersion("del"));
  }
  return createEntry(
    "changed",
    `~ ${name}`,
    createElement("div", "value muted", ...createVersion("ins")),
    createElement("div", "value", ...createVersion("del")),
  );
}

function createNodeState(node, row) {
  const step = execution.steps[row - 1];
  const changes = new Map(step?.node === node ? step.changes.map((change) => [change.name, change]) : []);
  return [...computeFields(node, row)].map(([name, value]) =>
    changes.has(name) ? createChange(changes.get(name)) : createEntry("", name, value));
}

/** Joins the names of `nodes`, with each run of one kind as a range, such as `replica#1-12`. */
function formatNodes(nodes) {
  const getKind = (node) => execution.nodes[node].name.split("#")[0];
  const runs = [];
  for (const node of nodes) {
    if (runs.at(-1)?.last === node - 1 && getKind(node - 1) === getKind(node)) runs.at(-1).last = node;
    else runs.push({ first: node, last: node });
  }
  return runs.map(({ first, last }) => execution.nodes[first].name + (last > first ? `-${last}` : "")).join(", ");
}

/** Lists each field with its distinct values and the nodes that hold them. Fields that differ come first. */
function createComparison(row) {
  const fields = new Map();
  execution.nodes.forEach((_, index) => {
    for (const [name, value] of [...computeFields(index, row)].filter(([name]) => !isFrameName(name))) {
      if (!fields.has(name)) fields.set(name, new Map());
      fields.get(name).set(value, [...(fields.get(name).get(value) ?? []), index]);
    }
  });
  const sorted = [...fields].sort((left, right) => (right[1].size > 1) - (left[1].size > 1));
  return sorted.map(([name, values]) => createEntry("", name, ...[...values].map(([value, nodes]) => {
    const holders = nodes.length > 1 && nodes.length === execution.nodes.length ? "all nodes" : formatNodes(nodes);
    return createElement("div", "value", value, "  ", createElement("span", "muted", `at ${holders}`));
  })));
}
