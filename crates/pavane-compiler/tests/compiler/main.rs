//! Tests of the compiler by itself. The tests of the `pavane` crate run the code that it emits.

mod atomicity;
mod diagnostics;
mod fuzz;
mod limits;
mod marks;
mod projection;
mod scaling;

use pavane_compiler::{Compilation, Options, compile_choreography};

fn compile_source(source: &str) -> Compilation {
    let tokens = source.parse().expect("the source consists of valid tokens");
    compile_choreography(tokens, Options::default())
}

/// Returns a choreography whose procedure `run` has `body`, with the names `a`, `b` and `c` active.
fn wrap_body(body: &str) -> String {
    format!(
        "protocol P; role A {{}} role B {{}} role C[] {{}} procedure run() at a: A with b: B, c: C {{\n{body}\n}}"
    )
}
