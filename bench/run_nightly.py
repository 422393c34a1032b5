#!/usr/bin/env python3
"""Runs a suite of the shipped protocols, and prints the figures for docs/nightly.md.

Each scenario has its own process, which gives its peak memory. Results are stored, so a second run
repeats only the incomplete scenarios. The exit code is 1 unless every scenario has passed and
every statement and branch of the shipped choreographies was reached.
"""

import argparse
import json
import os
import re
import subprocess
import sys
from pathlib import Path
from typing import Any

PACKAGES = ["sequencer", "metastore", "lease", "two-phase-commit", "replicated-log"]
Report = dict[str, Any]


def create_command(arguments: argparse.Namespace, package: str) -> list[str]:
    if arguments.executables:
        return [str(arguments.executables.resolve() / package), "check"]
    return ["pavane", "check", "-p", package]


def list_scenarios(command: list[str], suite: str) -> list[str]:
    output = subprocess.run(
        [*command, "--suite", suite, "--list", "--json"], check=True, stdout=subprocess.PIPE
    )
    return [scenario["name"] for scenario in json.loads(output.stdout)["scenarios"]]


def run_scenario(command: list[str], name: str) -> Report:
    """Returns the report of one scenario, with the resources of its process."""
    process = subprocess.Popen([*command, "--scenario", name, "--json"], stdout=subprocess.PIPE)
    assert process.stdout
    output = process.stdout.read()
    _, status, usage = os.wait4(process.pid, 0)
    if not output:
        sys.exit(f"scenario {name} ended without a report, with wait status {status}")
    # A name without a size also selects the scenario at every size.
    report: Report = next(
        report for report in json.loads(output)["scenarios"] if report["name"] == name
    )
    return report | {
        "memory_bytes": usage.ru_maxrss << 10,
        "cpu_seconds": usage.ru_utime + usage.ru_stime,
    }


def list_unreached_sites(reports: list[tuple[str, Report]], kind: str) -> list[str]:
    """Lists the sites of the shipped choreographies that no scenario reaches."""
    coverages = [report["coverage"][kind] for _, report in reports]
    reached, unreached = (
        {site for coverage in coverages for site in coverage[key]}
        for key in ["reached", "unreached"]
    )
    return sorted(site for site in unreached - reached if "/scenarios/" not in site)


def compare_reports(reports: list[tuple[str, Report]], other_directory: Path) -> int:
    """Prints where two engines differ on the scenarios that both completed, and returns the count."""
    compared_count, difference_count = 0, 0
    for package, report in reports:
        path = other_directory / f"{package}.{report['name']}.json"
        other = json.loads(path.read_text()) if path.exists() else report
        if other["engine"] == report["engine"] or "incomplete" in [
            report["result"],
            other["result"],
        ]:
            continue
        compared_count += 1
        for key in ["result", "sometimes", "coverage"]:
            if report[key] != other[key]:
                print(f"{path.stem}: the engines differ in `{key}`")
                difference_count += 1
    print(
        f"{difference_count} differences in {compared_count} scenarios that both engines completed."
    )
    return difference_count


def print_table(reports: list[tuple[str, Report]]) -> None:
    print(
        "| Package | Scenario | Nodes | Clients | Engine | Result | States | Seconds | GiB | Peak in flight |"
    )
    print("|---|---|---|---|---|---|---|---|---|---|")
    for package, report in reports:
        print(
            f"| `{package}` | `{report['name']}` | {report['node_count']} | {report['client_count']} "
            f"| {report['engine']} | {report['result']} "
            f"| {report['state_count']:,} | {report['elapsed_seconds']:.0f} | {report['memory_bytes'] / 2**30:.1f} "
            f"| {report['peak_in_flight']} |"
        )
    seconds, cpu_seconds = (
        sum(report[key] for _, report in reports) for key in ["elapsed_seconds", "cpu_seconds"]
    )
    print(
        f"\n{len(reports)} scenarios in {seconds:.0f} s, and {cpu_seconds / 3600:.1f} hours of processor time."
    )


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other flags are passed to `pavane check`."
    )
    parser.add_argument(
        "--results", type=Path, required=True, help="the directory of the stored reports"
    )
    parser.add_argument("--suite", default="nightly")
    parser.add_argument(
        "--match", default="", help="runs only the PACKAGE.SCENARIO names that match this pattern"
    )
    parser.add_argument(
        "--executables", type=Path, help="a directory with the built checker of each package"
    )
    parser.add_argument(
        "--compare", type=Path, help="compares the results with those of another engine"
    )
    arguments, check_flags = parser.parse_known_args()
    arguments.results.mkdir(parents=True, exist_ok=True)
    reports, missing_names = [], []
    for package in PACKAGES:
        command = create_command(arguments, package)
        for name in list_scenarios(command, arguments.suite):
            path = arguments.results / f"{package}.{name}.json"
            is_complete = path.exists() and json.loads(path.read_text())["result"] != "incomplete"
            if not is_complete and re.search(arguments.match, path.stem):
                path.write_text(json.dumps(run_scenario(command + check_flags, name)))
            if path.exists():
                reports.append((package, json.loads(path.read_text())))
            else:
                missing_names.append(path.stem)
    if arguments.compare:
        return int(compare_reports(reports, arguments.compare) > 0)
    print_table(reports)
    if missing_names:
        print(f"Not run: {', '.join(missing_names)}")
        return 1
    sites = list_unreached_sites(reports, "statement") + list_unreached_sites(reports, "branch")
    print(f"{len(sites)} statements and branches were not reached.", *sites, sep="\n")
    return int(bool(sites) or any(report["result"] != "passed" for _, report in reports))


if __name__ == "__main__":
    sys.exit(main())
