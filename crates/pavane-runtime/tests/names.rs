//! The names, hosts and addresses that users type.

use std::path::Path;

use pavane_runtime::config::{Topology, get_listen_address, parse_address};

/// Parses two machines that have `values` for `key`. That of the second is on line 7.
fn parse_machines(key: &str, values: [&str; 2]) -> Result<(), String> {
    let mut text = "group = [{ kind = 'a' }]\n".to_owned();
    for (index, value) in values.iter().enumerate() {
        text += &format!("[[machine]]\n{key} = '{value}'\n");
        for other_key in ["name", "host", "domain"]
            .iter()
            .filter(|other| **other != key)
        {
            text += &format!("{other_key} = 'other{index}'\n");
        }
    }
    let result = Topology::parse(&text, Path::new("t.toml"));
    result.map(drop).map_err(|error| error.to_string())
}

#[track_caller]
fn assert_refused(key: &str, values: [&str; 2], expected: &str) {
    let error = parse_machines(key, values).unwrap_err();
    let prefix = format!("t.toml:7: the {key} {:?}", values[1]);
    assert!(
        error.starts_with(&prefix) && error.contains(expected),
        "{error}"
    );
}

#[test]
fn second_spelling_of_a_name_or_domain_is_refused() {
    for key in ["name", "domain"] {
        for (value, expected) in [
            ("zone-a1 ", "ends with a space"),
            ("", "is empty"),
            ("zone-a1\u{200b}", "U+200B"),
            ("zone-a1\u{a0}", "U+00A0"),
            ("zone\u{2013}a1", "U+2013"),
            ("zone-a1\u{3164}", "U+3164"),
            ("zone-a\u{ff11}", "U+FF11"),
            (&"a".repeat(256), "longer than 255 bytes"),
            ("Zone-A1", "another spelling of \"zone-a1\""),
            ("zone_a1", "another spelling"),
            ("zone a-01", "another spelling"),
        ] {
            assert_refused(key, ["zone-a1", value], expected);
        }
        for values in [
            ["rack-1-11", "rack-11-1"],
            ["m0", "m"],
            ["m1", "m10"],
            ["Zürich 1", "東京"],
        ] {
            parse_machines(key, values).unwrap();
        }
    }
}

#[test]
fn homoglyph_of_another_script_is_refused() {
    for key in ["name", "domain"] {
        assert_refused(
            key,
            ["zone-a", "zone-\u{430}"],
            r"(zone-\u{430} and zone-a)",
        );
        for [first, second] in [
            ["zone-B", "zone-\u{412}"],
            ["zone-b", "Zone_\u{412}"],
            ["ZONE-V", "zone-\u{3bd}"],
            ["RACK-I", "RACK_\u{406}"],
            ["rack-3", "rack_\u{417}"],
            ["rack-10", "rack-1\u{41e}"],
            ["rack-10", "rack-1O"],
            ["pea", "\u{440}\u{435}\u{430}"],
            ["\u{30ab}", "\u{529b}"],
            ["\u{d55c}", "\u{1112}\u{1161}\u{11ab}"],
        ] {
            assert_refused(key, [first, second], "another spelling");
            assert_refused(key, [second, first], "another spelling");
        }
        for values in [
            ["rack-i", "rack-l"],
            ["RACK-I", "RACK-L"],
            ["rack-10", "rack-1o"],
            ["зона-и", "зона-й"],
        ] {
            parse_machines(key, values).unwrap();
        }
    }
}

#[test]
fn malformed_host_and_second_spelling_of_a_host_are_refused() {
    for host in [
        "db1.test:7000",
        "https://db1.test",
        "db1.test ",
        "db1,db2",
        "root@db1",
        "db1..test",
        "10.0.0.1/24",
        "10.0.0.256",
        "10.0.0.010",
        "10.0.1",
        "[fd00::1]",
        "",
    ] {
        assert_refused("host", ["db0", host], "neither an IP address nor");
    }
    for host in ["0.0.0.0", "::", "224.0.0.1"] {
        assert_refused("host", ["db0", host], "not the address of one machine");
    }
    assert_refused("host", ["db0", "LocalHost"], "written as \"localhost\"");
    for hosts in [
        ["db1", "DB1"],
        ["db1.test", "db1.test."],
        ["fd00::1", "fd00:0::1"],
    ] {
        assert_refused("host", hosts, "another spelling");
    }
    for host in ["DB_1.test.", "10.0.0.1", "fd00::1"] {
        parse_machines("host", ["db0", host]).unwrap();
    }
}

#[test]
fn parameter_with_two_values_is_refused() {
    let text = "group = [{ kind = 'a' }]\n[parameters]\nRole.field = 1\n'Role.field' = 2\n";
    let error = Topology::parse(text, Path::new("t.toml")).unwrap_err();
    assert_eq!(
        error.to_string(),
        "t.toml:4: parameter `Role.field` is set twice"
    );
}

#[test]
fn address_is_a_host_and_a_port() {
    for text in ["db1:7000", " 10.0.0.1:7000\r", "[fd00::1]:7000"] {
        assert_eq!(parse_address(text).unwrap(), text.trim());
    }
    for text in [
        "",
        "db1",
        ":7000",
        "db1:0",
        "a:1 b:2",
        "a:1;b:2",
        "fd00::1",
        "http://db1:7000",
    ] {
        assert!(
            parse_address(text).unwrap_err().contains("HOST:PORT"),
            "{text}"
        );
    }
}

#[test]
fn node_with_a_host_name_listens_without_resolving_it() {
    for (address, expected) in [
        ("nat.invalid:7000", "0.0.0.0:7000"),
        ("10.0.0.1:7000", "10.0.0.1:7000"),
    ] {
        assert_eq!(get_listen_address(address).unwrap().to_string(), expected);
    }
}

#[test]
fn decomposed_accent_is_a_spelling_of_the_composed_one() {
    for key in ["name", "domain"] {
        parse_machines(
            key,
            [
                "zu\u{308}rich",
                "\u{926}\u{93f}\u{932}\u{94d}\u{932}\u{940}",
            ],
        )
        .unwrap();
        assert_refused(key, ["z\u{fc}rich", "zu\u{308}rich"], "another spelling");
        assert_refused(key, ["Z\u{fc}rich", "zu\u{308}rich"], "another spelling");
        assert_refused(key, ["a", "\u{308}b"], "U+0308");
        assert_refused(key, ["a", "b\u{34f}"], "U+034F");
    }
}
