#!/usr/bin/env python3
"""Usage: count_lanes.py MUTATIONS_TOML FILE... Print the number of lanes for the mutations that patch those files."""

import math
import sys
import tomllib
from pathlib import Path

# A lane compiles its first mutant in full, which takes as long as this many further ones.
MUTATIONS_PER_LANE = 8

mutation_path, *changed_paths = (Path(argument).resolve() for argument in sys.argv[1:])
mutation_count = sum(
    any(
        (mutation_path.parent / patch["file"]).resolve() in changed_paths
        for patch in [mutation, *mutation.get("patches", [])]
        if "file" in patch
    )
    for mutation in tomllib.loads(mutation_path.read_text())["mutation"]
)
print(math.ceil(mutation_count / MUTATIONS_PER_LANE))
