"""Runs the balancer on the cases that crates/metastore-client/src/balancer/retry_cases.rs runs too."""

import heapq
import json
import unittest
from pathlib import Path

from metastore_client import _Balancer, _Duplication, _Gateway

START_SECONDS, TIMEOUT_SECONDS = 100.0, 30.0
# The delay and the status of each behaviour of a gateway.
RESULTS = {
    "answer": (0.01, 200),
    "refuse": (0.001, 503),
    "disconnect": (0.001, None),
    "drop": (5.0, None),
}


def simulate_call(timelines: list[list[tuple[float, str]]]) -> tuple[float, int]:
    """Return the duration of a call that starts at the first gateway, and its count of attempts."""
    gateways = [_Gateway(f"host:{index}") for index in range(len(timelines))]
    balancer, now, attempt_count = _Balancer(gateways, START_SECONDS), START_SECONDS, 0
    call, targets = balancer.start_call(_Duplication.CHEAP, now)
    results: list[tuple[float, int, str]] = []
    while now < START_SECONDS + TIMEOUT_SECONDS:
        while targets:
            index, attempt_count = gateways.index(targets.pop()), attempt_count + 1
            behaviours = [name for start, name in timelines[index] if START_SECONDS + start <= now]
            heapq.heappush(results, (now + RESULTS[behaviours[-1]][0], index, behaviours[-1]))
        decision = balancer.decide_attempt(call, now)
        if isinstance(decision, _Gateway):
            targets.append(decision)
        elif results and results[0][0] <= now + decision:
            now, index, behaviour = heapq.heappop(results)
            if behaviour == "answer":
                break
            balancer.record_status(call, gateways[index], RESULTS[behaviour][1], now)
        else:
            now += max(decision, 1e-6)
    return now - START_SECONDS, attempt_count


class RetryCasesTest(unittest.TestCase):
    def test_each_case_ends_within_its_limits(self) -> None:
        for case in json.loads((Path(__file__).parent.parent / "retry_cases.json").read_bytes()):
            with self.subTest(case["name"]):
                durations, counts = zip(
                    *(simulate_call(case["gateways"]) for _ in range(100)), strict=True
                )
                self.assertLessEqual(max(durations), case["max_seconds"])
                self.assertLessEqual(max(counts), case["max_attempt_count"])


if __name__ == "__main__":
    unittest.main()
