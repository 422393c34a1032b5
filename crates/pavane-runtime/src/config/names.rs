//! The syntax of the names, hosts and addresses that users type.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU16;

use rustls::pki_types::DnsName;
use unicode_normalization::char::canonical_combining_class;
use unicode_security::skeleton;

use crate::network::resolve_addresses;
use crate::tls::get_host;

/// Decides without resolving `host`, so that every machine reaches the same answer.
pub(crate) fn is_loopback_host(host: &str) -> bool {
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|ip| ip.is_loopback())
}

/// Returns the socket address on which the node with `address` listens.
///
/// A machine's own name often resolves to a loopback or translated address on that machine, so a
/// node whose host is a name listens on all interfaces. TLS is required in that case.
pub fn get_listen_address(address: &str) -> io::Result<SocketAddr> {
    let port = (address.rsplit_once(':')).and_then(|(_, port)| port.parse().ok());
    let is_name = address.parse::<SocketAddr>().is_err();
    match port {
        Some(port) if is_name && !is_loopback_host(get_host(address)) => {
            Ok((Ipv4Addr::UNSPECIFIED, port).into())
        }
        _ => Ok(resolve_addresses(address)?[0]),
    }
}

/// Verifies the name of a machine, failure domain or client. The error is a predicate, such as "is empty".
pub fn validate_name(name: &str) -> Result<(), String> {
    const MAX_NAME_BYTES: usize = 255;

    let is_allowed = |c: &char| match c {
        // The invisible letters, and the fullwidth forms of ASCII.
        '\u{115f}' | '\u{1160}' | '\u{3164}' | '\u{ffa0}' | '\u{ff01}'..='\u{ff5e}' => false,
        _ => c.is_alphanumeric() || c.is_ascii_punctuation() || *c == ' ',
    };
    // An accent has a combining class, and an invisible mark has none.
    let is_accent = |index, c| index > 0 && canonical_combining_class(c) > 0;
    let mut characters = name.char_indices();
    if let Some((_, character)) =
        characters.find(|&(index, c)| !is_allowed(&c) && !is_accent(index, c))
    {
        Err(format!(
            "has the character U+{:04X}; expected visible letters and digits that are not fullwidth, spaces and ASCII punctuation",
            u32::from(character)
        ))
    } else if name.is_empty() {
        Err("is empty".to_owned())
    } else if name.len() > MAX_NAME_BYTES {
        Err(format!("is longer than {MAX_NAME_BYTES} bytes"))
    } else if name != name.trim() {
        Err("starts or ends with a space".to_owned())
    } else {
        Ok(())
    }
}

/// Verifies that `host` names one machine. The error is a predicate, as for [`validate_name`].
pub(super) fn validate_host(host: &str) -> Result<(), String> {
    let cause = match host.parse::<IpAddr>().map(|ip| ip.to_canonical()) {
        Ok(ip) if ip.is_unspecified() || ip.is_multicast() || ip == Ipv4Addr::BROADCAST => {
            "is not the address of one machine"
        }
        Err(_) if DnsName::try_from(host).is_err() => {
            "is neither an IP address nor an ASCII host name; it takes no scheme, port, prefix length, brackets or spaces"
        }
        _ if is_loopback_host(&normalize_host(host)) && !is_loopback_host(host) => {
            return Err(format!("must be written as {:?}", normalize_host(host)));
        }
        _ => return Ok(()),
    };
    Err(cause.to_owned())
}

/// Returns `text` without surrounding spaces, if it has the form `HOST:PORT`.
pub fn parse_address(text: &str) -> Result<String, String> {
    let address = text.trim();
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<NonZeroU16>().is_ok()
            && (address.parse::<SocketAddr>().is_ok() || DnsName::try_from(host).is_ok())
    });
    match is_valid {
        true => Ok(address.to_owned()),
        false => Err(format!(
            "{text:?} is not of the form HOST:PORT, as are db1:7000, 10.0.0.1:7000 and [fd00::1]:7000"
        )),
    }
}

/// Returns the same text for all spellings of one host.
pub(super) fn normalize_host(host: &str) -> String {
    match host.parse::<IpAddr>() {
        Ok(ip) => ip.to_canonical().to_string(),
        Err(_) => host.trim_end_matches('.').to_ascii_lowercase(),
    }
}

/// Returns the normalized forms of `name`. Two spellings of one name have an equal form at some index.
///
/// Letters may be confusable (UTS 39) in one case only, as are the Latin `B` and U+0412, so each case has a form.
pub(super) fn list_name_forms(name: &str) -> Vec<String> {
    vec![
        skeleton(name).collect(),
        normalize_name(name),
        normalize_name(&name.to_lowercase()),
        normalize_name(&name.to_uppercase()),
    ]
}

/// Returns the same text for names that differ only in non-ASCII homoglyphs, ASCII letter case, punctuation and
/// leading zeros.
fn normalize_name(name: &str) -> String {
    // The skeleton of ASCII text would turn the digits 0 and 1 into letters.
    let prototypes = name.chars().map(|c| match c.is_ascii() {
        true => c.to_string(),
        false => skeleton(&c.to_string()).collect(),
    });
    let characters = Vec::from_iter(String::from_iter(prototypes).to_lowercase().chars());
    let mut normalized = String::new();
    for run in characters.chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit()) {
        if run[0].is_ascii_digit() {
            // The separator distinguishes 1-11 from 11-1.
            normalized.push('-');
            normalized.extend(run.iter().skip_while(|digit| **digit == '0'));
        } else {
            normalized.extend(run.iter().filter(|c| c.is_alphabetic() || !c.is_ascii()));
        }
    }
    normalized
}

/// The first spelling of each value, by the index and text of each normalized form.
#[derive(Default)]
pub(super) struct Spellings<'a>(BTreeMap<(usize, String), &'a str>);

impl<'a> Spellings<'a> {
    /// Fails if an earlier text with one of the same normalized `forms` differs from `text`.
    pub fn add_spelling(&mut self, text: &'a str, forms: Vec<String>) -> Result<(), String> {
        for key in forms.into_iter().enumerate() {
            let first = *self.0.entry(key).or_insert(text);
            if first != text {
                let escapes = match first.is_ascii() && text.is_ascii() {
                    true => String::new(),
                    false => format!(
                        " ({} and {})",
                        text.escape_default(),
                        first.escape_default()
                    ),
                };
                return Err(format!(
                    "is another spelling of {first:?}{escapes}; write both alike, or make them clearly different"
                ));
            }
        }
        Ok(())
    }
}
