//! `pavane check --results` reuses, partitions and merges results.

use crate::*;

const SOURCE: &str = r#"
use pavane::{checker::prelude::*, prelude::*};

choreography! {
    protocol Counter;
    role Server[] { durable count: Cell<u64> }
    node server { Server }
    on request add() at server: Server {
        server.{ *self.count += 1; }
        assert server.(*self.count < 2, "a <limit> & more\u{FFFE}");
    }
    on request clear() at server: Server { server.{ self.count.set(0); } }
}

pub fn list_scenarios() -> Vec<Scenario> {
    vec![Scenario::new("add").add_nodes(nodes::server(), [1, 2, 3]).add_request("server", add::Request {})]
}
"#;
const MUTATION: &str = "[[mutation]]\nname = 'double'\nscenario = 'add-1'\nfile = 'src/lib.rs'\nfind = '+= 1'\nreplace = '+= 2'";

#[test]
fn a_result_counts_only_for_its_code_and_flags() {
    let project = Project::create("suite-results");
    fs::write(project.directory.join("src/lib.rs"), SOURCE).unwrap();
    fs::write(project.directory.join("mutations.toml"), MUTATION).unwrap();
    fs::write(project.directory.join("durations.toml"), "add-2 = 100").unwrap();
    let run_check = |flags: &str, exit_code, expected: &str| {
        let arguments = format!("check --threads 2 --junit junit.xml --results {flags}");
        assert_contains(&project.run_pavane(&arguments, exit_code).stdout, expected);
        fs::read_to_string(project.directory.join("junit.xml")).unwrap()
    };
    let listing = project.run_pavane("check --list --results all/1 --partition 1/2", 0);
    assert_eq!(listing.stdout, "add-2\n");
    run_check("all/1 --partition 1/2", 0, "1 passed (0 reused)");
    let junit = run_check("all --merge", 3, "add-1: INCOMPLETE: no stored result");
    assert_contains(&junit, r#"errors="2""#);
    run_check("all/2 --partition 2/2", 0, "2 passed (0 reused)");
    run_check("all --merge --save-durations", 0, "3 passed");
    assert_eq!(
        fs::read_to_string(project.directory.join("durations.toml"))
            .unwrap()
            .find("100"),
        None
    );
    run_check(
        "all --merge --require-coverage",
        1,
        "clear: server.{ self.count.set(0); }",
    );
    run_check("all/2 --time-limit 600", 0, "3 passed (2 reused)");
    run_check("all/1 --engine oracle", 0, "3 passed (0 reused)");

    run_check("all/2 --mutations", 0, "1 passed (0 reused)");
    run_check("all/2 --mutations", 0, "1 passed (1 reused)");
    project.replace_text("mutations.toml", "+= 2", "+= 0");
    run_check("all/2 --mutations", 1, "SURVIVED");

    project.replace_text("src/lib.rs", "< 2", "< 1");
    run_check("all --merge", 3, "3 incomplete");
    let junit = run_check("all/2", 1, "0 passed (0 reused), 3 failed");
    assert_contains(&junit, r#"failures="3""#);
    assert_contains(&junit, "a &lt;limit&gt; &amp; more\u{FFFD}");
}
