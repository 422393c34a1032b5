#!/usr/bin/env python3
"""An `f32` of 1e39 inside an internally tagged enum is accepted as infinity."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "harness"))
from protocol_cluster import Cluster, run_find

SOURCE = """use pavane::prelude::*;

#[derive(Clone, Debug, pavane::serde::Serialize, pavane::serde::Deserialize)]
#[derive(pavane::borsh::BorshSerialize, pavane::borsh::BorshDeserialize)]
#[serde(crate = "pavane::serde")]
#[borsh(crate = "pavane::borsh")]
#[serde(tag = "op")]
pub enum Operation { Scale { factor: f32 } }

choreography! {
    protocol Bodies;
    role Store {}
    node store { Store }
    on request apply(operation: Operation) -> String at store: Store {
        return store.(format!("{operation:?}"));
    }
}
"""


def run_experiment(is_control):
    with Cluster("find-tagged-float", SOURCE, '[[group]]\nkind = "store"\n') as cluster:
        cluster.start_cluster()
        operation = {"op": "Scale", "factor": 1e38 if is_control else 1e39}
        response = str(cluster.send_request("store-0", "apply", operation=operation))
    return "inf }" in response, response


run_find(run_experiment)
