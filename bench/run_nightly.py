#!/usr/bin/env python3
"""Runs a suite of the shipped protocols, and prints the figures for docs/nightly.md.

Each scenario has its own process, which gives its peak memory. Results are stored, so a second run
of the same code with the same flags repeats only the incomplete scenarios. The exit code is 1 unless
every scenario has passed and every statement and branch of the shipped choreographies was reached.
With `--partition`, it covers only the jobs of that partition, and `--pool` gives the verdict on all.
"""

import argparse
import hashlib
import json
import os
import re
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

PACKAGES = ["sequencer", "metastore", "lease", "two-phase-commit", "replicated-log"]
ROOT = Path(__file__).resolve().parent.parent
DURATIONS = tomllib.loads((ROOT / "bench/nightly_durations.toml").read_text())
DEFAULT_SCENARIO_SECONDS = 3
DEFAULT_MUTATION_SECONDS = 20
# A complete search has the same result under any values of these.
RESOURCE_FLAGS = [
    "--threads",
    "--memory",
    "--cache",
    "--time-limit",
    "--checkpoint",
    "--checkpoint-interval",
    "--trace-directory",
]
Report = dict[str, Any]


@dataclass
class Job:
    """One scenario or mutation."""

    package: str
    name: str
    is_mutation: bool
    run_check: Callable[[], Report]
    hash_code: Callable[[], str]
    # The hash of the code when the job was listed, and the flags that can change its result.
    code_hash: str
    flags: list[str]

    def load_report(self, path: Path) -> Report | None:
        """Returns the report at `path`, unless it is missing or of other code or flags."""
        report: Report = json.loads(path.read_text()) if path.exists() else {}
        is_current = (report.get("code_hash"), report.get("flags")) == (self.code_hash, self.flags)
        return report if is_current else None

    def get_key(self) -> str:
        return f"{self.package}.{'mutation.' * self.is_mutation}{self.name}"

    def estimate_seconds(self) -> int:
        default = DEFAULT_MUTATION_SECONDS if self.is_mutation else DEFAULT_SCENARIO_SECONDS
        return DURATIONS.get(self.get_key(), default)


def hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def hash_sources(root: Path) -> str:
    """Hashes the files that the checkers and their mutations are built from."""
    patterns = ["Cargo.*", "*/*/Cargo.toml", "*/*/build.rs", "*/*/mutations.toml", "*/*/src/**/*"]
    paths = sorted(path for pattern in patterns for path in root.glob(pattern) if path.is_file())
    entries = [(str(path.relative_to(root)), hash_file(path)) for path in paths]
    return hashlib.sha256(json.dumps(entries).encode()).hexdigest()


def remove_resource_flags(check_flags: list[str]) -> list[str]:
    parser = argparse.ArgumentParser(add_help=False, allow_abbrev=False)
    for flag in RESOURCE_FLAGS:
        parser.add_argument(flag)
    return parser.parse_known_args(check_flags)[1]


def create_build_command(package: str) -> list[str]:
    return ["pavane", "check", "--manifest-path", str(ROOT / "Cargo.toml"), "-p", package]


def create_command(arguments: argparse.Namespace, package: str) -> list[str]:
    if arguments.executables:
        return [str(arguments.executables.resolve() / package), "check"]
    return create_build_command(package)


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
        raise ChildProcessError(f"the checker ended without a report, with wait status {status}")
    # A name without a size also selects the scenario at every size.
    report: Report = next(
        report for report in json.loads(output)["scenarios"] if report["name"] == name
    )
    return report | {
        "memory_bytes": usage.ru_maxrss << 10,
        "cpu_seconds": usage.ru_utime + usage.ru_stime,
    }


def run_mutation(command: list[str], name: str) -> Report:
    """Returns the report of the mutation `name`, which must be the only one that `command` selects."""
    process = subprocess.run([*command, "--json"], check=False, stdout=subprocess.PIPE)
    reports = json.loads(process.stdout)["mutations"] if process.stdout else []
    if [report["name"] for report in reports] != [name]:
        raise ChildProcessError(f"exit code {process.returncode}, with the reports {reports}")
    return reports[0]


def list_jobs(arguments: argparse.Namespace, package: str, check_flags: list[str]) -> list[Job]:
    command = create_command(arguments, package)
    hash_workspace = partial(hash_sources, ROOT)
    hash_code = partial(hash_file, Path(command[0])) if arguments.executables else hash_workspace
    code_hash, source_hash = hash_code(), hash_workspace()
    flags = remove_resource_flags(check_flags)
    names = list_scenarios(command, arguments.suite)
    jobs = []
    for name in names:
        run_check = partial(run_scenario, command + check_flags, name)
        jobs.append(Job(package, name, False, run_check, hash_code, code_hash, flags))
    if not arguments.mutations:
        return jobs
    path = ROOT / "protocols" / package / "mutations.toml"
    mutations = tomllib.loads(path.read_text())["mutation"]
    for index, mutation in enumerate(mutations):
        if any(re.fullmatch(rf"{mutation['scenario']}(-\d+)?", name) for name in names):
            selection = ["--mutations", "--partition", f"{index + 1}/{len(mutations)}"]
            command = [*create_build_command(package), *selection, *check_flags]
            name = mutation["name"]
            run_check = partial(run_mutation, command, name)
            jobs.append(Job(package, name, True, run_check, hash_workspace, source_hash, flags))
    return jobs


def select_partition(jobs: list[Job], number: int, count: int) -> list[Job]:
    """Assigns each job, longest first, to the partition with the least work. `number` starts at 1."""
    total_seconds, selected = [0] * count, []
    for job in sorted(jobs, key=lambda job: (-job.estimate_seconds(), job.get_key())):
        index = total_seconds.index(min(total_seconds))
        total_seconds[index] += job.estimate_seconds()
        if index + 1 == number:
            selected.append(job)
    return selected


def parse_partition(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)/(\d+)", text)
    if not match or not 1 <= int(match[1]) <= int(match[2]):
        raise argparse.ArgumentTypeError(f"expected I/N with I from 1 to N, but got {text!r}")
    return int(match[1]), int(match[2])


def run_job(job: Job, results_directory: Path) -> None:
    """Runs `job` and stores its report, unless a stored report of the same job has a verdict."""
    path = results_directory / f"{job.get_key()}.json"
    if (stored := job.load_report(path)) and stored["result"] not in ["incomplete", "error"]:
        return
    start_time = time.monotonic()
    try:
        report = job.run_check()
        if job.hash_code() != job.code_hash:
            sys.exit(f"the code of {job.get_key()} has changed during this run; start it again")
        path.write_text(json.dumps(report | {"code_hash": job.code_hash, "flags": job.flags}))
        result = report["result"]
    except ChildProcessError as error:
        result = error
    print(f"{job.get_key()}: {result} in {time.monotonic() - start_time:.0f} s", file=sys.stderr)


def is_successful(report: Report) -> bool:
    return report["result"] in ["passed", "caught"]


def pool_reports(jobs: list[Job], source_directory: Path, results_directory: Path) -> None:
    """Copies the report of each job. Of several, it prefers a failure, and then a success."""
    for job in jobs:
        file_name = f"{job.get_key()}.json"
        reports = list(filter(None, map(job.load_report, source_directory.rglob(file_name))))
        reports.sort(key=lambda report: (report["result"] == "incomplete", is_successful(report)))
        if reports:
            (results_directory / file_name).write_text(json.dumps(reports[0]))
        else:
            (results_directory / file_name).unlink(missing_ok=True)


def list_unreached_sites(reports: list[tuple[str, Report]], kind: str) -> list[str]:
    """Lists the sites of the shipped choreographies that no scenario reaches."""
    coverages = [report["coverage"][kind] for _, report in reports]
    reached, unreached = (
        {site for coverage in coverages for site in coverage[key]}
        for key in ["reached", "unreached"]
    )
    return sorted(site for site in unreached - reached if "/scenarios/" not in site)


def compare_reports(reports: list[tuple[str, Report]], other_directory: Path) -> bool:
    """Prints where two engines differ on the same code. Returns whether some agree and none differ."""
    compared_count, difference_count = 0, 0
    for package, report in reports:
        path = other_directory / f"{package}.{report['name']}.json"
        other = json.loads(path.read_text()) if path.exists() else report
        if (
            other.get("code_hash") != report["code_hash"]
            or other["engine"] == report["engine"]
            or "incomplete" in [report["result"], other["result"]]
        ):
            continue
        compared_count += 1
        for key in ["result", "sometimes", "coverage"]:
            if report[key] != other[key]:
                print(f"{path.stem}: the engines differ in `{key}`")
                difference_count += 1
    print(
        f"{difference_count} differences in {compared_count} scenarios that both engines completed."
    )
    return compared_count > 0 and difference_count == 0


def print_table(reports: list[tuple[str, Report]]) -> None:
    print(
        "| Package | Scenario | Nodes | Clients | Engine | Result | States | Seconds | CPU seconds | GiB | Peak in flight |"
    )
    print("|---|---|---|---|---|---|---|---|---|---|---|")
    for package, report in reports:
        print(
            f"| `{package}` | `{report['name']}` | {report['node_count']} | {report['client_count']} "
            f"| {report['engine']} | {report['result']} "
            f"| {report['state_count']:,} | {report['elapsed_seconds']:.0f} | {report['cpu_seconds']:.0f} "
            f"| {report['memory_bytes'] / 2**30:.1f} "
            f"| {report['peak_in_flight']} |"
        )
    seconds, cpu_seconds = (
        sum(report[key] for _, report in reports) for key in ["elapsed_seconds", "cpu_seconds"]
    )
    print(
        f"\n{len(reports)} scenarios in {seconds:.0f} s, and {cpu_seconds / 3600:.1f} hours of processor time."
    )


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other flags are passed to `pavane check`.", allow_abbrev=False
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
    parser.add_argument(
        "--mutations",
        action="store_true",
        help="also tests the mutations, named PACKAGE.mutation.NAME, which `pavane` builds",
    )
    distribution = parser.add_mutually_exclusive_group()
    distribution.add_argument(
        "--partition",
        type=parse_partition,
        metavar="I/N",
        help="runs only partition I of N, which have about equal durations",
    )
    distribution.add_argument(
        "--pool",
        type=Path,
        metavar="DIRECTORY",
        help="runs nothing, and takes the reports from this directory and its subdirectories",
    )
    return parser


def main() -> int:
    arguments, check_flags = create_parser().parse_known_args()
    arguments.results.mkdir(parents=True, exist_ok=True)
    jobs = [job for package in PACKAGES for job in list_jobs(arguments, package, check_flags)]
    jobs = select_partition(jobs, *(arguments.partition or (1, 1)))
    if arguments.pool:
        pool_reports(jobs, arguments.pool, arguments.results)
    reports, failures = [], []
    for job in jobs:
        if not arguments.pool and re.search(arguments.match, job.get_key()):
            run_job(job, arguments.results)
        stored = job.load_report(arguments.results / f"{job.get_key()}.json")
        if stored and not job.is_mutation:
            reports.append((job.package, stored))
        report = stored or {"result": "not run on this code with these flags"}
        if not is_successful(report):
            failures.append(f"{job.get_key()}: {report['result']}")
    if arguments.compare:
        if not compare_reports(reports, arguments.compare):
            failures.append(f"{arguments.compare}: the engines differ, or nothing was compared")
    else:
        print_table(reports)
    mutation_count = sum(job.is_mutation for job in jobs)
    counts = f"{len(jobs) - mutation_count} scenarios and {mutation_count} mutations"
    print(f"{len(failures)} failures in {counts}.", *failures, sep="\n")
    if arguments.partition or arguments.compare:
        return int(bool(failures))
    sites = list_unreached_sites(reports, "statement") + list_unreached_sites(reports, "branch")
    print(f"{len(sites)} statements and branches were not reached.", *sites, sep="\n")
    return int(bool(failures or sites))


if __name__ == "__main__":
    sys.exit(main())
