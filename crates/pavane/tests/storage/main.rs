//! What a restart finds: logged changes, the checker's tests of them, and changed types.

#[path = "../language/cluster.rs"]
#[allow(dead_code)]
mod cluster;

mod changes;
mod migrations;
mod types;
mod verification;
