
// The coverage report: the source, with each line marked by the sites on it.

const coverage = page.data;

/** Returns the sites of `scenarios`, each with the names of those that reached it. */
function mergeSites(scenarios, includesCrashPoints) {
  const merged = new Map();
  for (const scenario of scenarios) {
    for (const site of scenario.sites.filter((site) => includesCrashPoints || site.kind !== "crash point")) {
      if (!merged.has(site.key)) merged.set(site.key, { ...site, scenarios: [] });
      if (site.is_reached) merged.get(site.key).scenarios.push(scenario.name);
    }
  }
  return [...merged.values()].sort((left, right) => left.file.localeCompare(right.file) || left.line - right.line);
}

function listUnreached(sites) {
  return sites.filter((site) => site.scenarios.length === 0);
}

function markLine(line, sites) {
  const unreached = listUnreached(sites);
  line.classList.add(unreached.length === 0 ? "reached" : unreached.length === sites.length ? "unreached" : "partial");
  line.title = sites.map((site) => `${site.kind}: ${site.scenarios.join(", ") || "not reached"}`).join("\n");
  if (unreached.length > 0) {
    const kinds = new Set(unreached.map((site) => site.kind));
    line.append(createElement("span", "line-note", `not reached: ${[...kinds].join(", ")}`));
  }
}

function createGap(site, line) {
  const selectLine = () => {
    document.querySelector(".line.selected")?.classList.remove("selected");
    line?.classList.add("selected");
    line?.scrollIntoView({ block: "center" });
  };
  const description = createElement("div", "code muted", site.description);
  return createElement("div", "gap", createLink(site.location, selectLine), ` ${site.kind}`, description);
}

function createTotal([kind, sites]) {
  const reachedCount = sites.length - listUnreached(sites).length;
  const bar = Object.assign(createElement("progress"), { max: sites.length, value: reachedCount });
  return createElement("span", "", `${kind} ${reachedCount}/${sites.length}`, bar);
}

function showCoverage() {
  const index = getElement("scenario").selectedIndex;
  const scenarios = index === 0 ? coverage.scenarios : [coverage.scenarios[index - 1]];
  const sites = mergeSites(scenarios, getElement("crash-points").checked);
  const [files, gaps] = [[], []];
  for (const [file, sitesInFile] of Map.groupBy(sites, (site) => site.file)) {
    const lines = createSourceLines(file, sitesInFile);
    for (const [number, sitesInLine] of Map.groupBy(sitesInFile, (site) => site.line)) {
      if (lines.has(number)) markLine(lines.get(number), sitesInLine);
    }
    gaps.push(...listUnreached(sitesInFile).map((site) => createGap(site, lines.get(site.line))));
    files.push(createElement("div", "", createElement("h2", "", file), ...lines.values()));
  }
  getElement("files").replaceChildren(...files);
  getElement("gaps").replaceChildren(createElement("h2", "", `${formatCount(gaps.length, "site")} not reached`), ...gaps);
  getElement("totals").replaceChildren(...[...Map.groupBy(sites, (site) => site.kind)].map(createTotal));
  const unfinished = scenarios.filter((scenario) => !scenario.is_complete).map((scenario) => scenario.name);
  getElement("caveat").textContent = unfinished.length > 0 ? `Searches that ended early: ${unfinished.join(", ")}` : "";
}

document.title = getElement("title").textContent = `Coverage of ${coverage.title}`;
getElement("scenario").append(
  new Option(`all (${coverage.scenarios.length})`),
  ...coverage.scenarios.map((scenario) => new Option(scenario.name)),
);
getElement("scenario").addEventListener("change", showCoverage);
getElement("crash-points").addEventListener("change", showCoverage);
showCoverage();
const firstMarkedLine = document.querySelector(".line[title]");
if (firstMarkedLine) revealElement(getElement("files"), firstMarkedLine);
