//! The replacements of the standard types whose Borsh encoding omits a part of their value.

use crate::cluster::{Cluster, Log};
use pavane::{InclusiveBounds, SocketAddress, UnscopedAddressV6, decode, encode};
use std::net::{Ipv6Addr, SocketAddr, SocketAddrV6};

define_build!(printer {} {
    role Store { durable address: Cell<Option<pavane::SocketAddress>> }
} |store, scope| *store.address = format!("[fe80::1%{scope}]:631").parse().ok());

#[test]
fn restart_keeps_the_scope_of_an_address() {
    let log = &mut Log::new();
    printer::run(log, &[7]).unwrap();
    assert_eq!(printer::run(log, &[]).unwrap(), "Some([fe80::1%7]:631)");
}

#[test]
fn address_keeps_its_flow_label_and_scope() {
    for (flow_label, scope) in [(0, 0), (5, 0), (0, 7), (5, 7)] {
        let address = SocketAddrV6::new(Ipv6Addr::LOCALHOST, 631, flow_label, scope);
        let address = SocketAddress(address.into());
        assert_eq!(decode::<SocketAddress>(&encode(&address)).unwrap(), address);
    }
}

#[test]
fn replacements_have_the_encodings_of_the_standard_types() {
    for text in ["10.0.0.1:631", "[fe80::1]:631"] {
        let address: SocketAddr = text.parse().unwrap();
        assert_eq!(encode(&SocketAddress(address)), encode(&address));
    }
    let (ip, port) = (Ipv6Addr::LOCALHOST, 631);
    let expected = encode(&SocketAddrV6::new(ip, port, 0, 0));
    assert_eq!(encode(&UnscopedAddressV6 { ip, port }), expected);
    let bounds = InclusiveBounds { start: 1, end: 3 };
    assert_eq!(encode(&bounds), encode(&(1..=3)));
}

// An earlier build stored a `SocketAddr`, a `SocketAddrV6` and a `RangeInclusive<u8>` in these fields.
define_build!(replaced {
    use pavane::{InclusiveBounds, SocketAddress, UnscopedAddressV6};
} {
    role Store {
        durable printers: Table<SocketAddress, u8>,
        durable router: Cell<Option<UnscopedAddressV6>>,
        durable seats: Sequence<InclusiveBounds<u8>>,
    }
} |_, _| {});

#[test]
fn replacements_open_the_data_of_the_standard_types() {
    let log = &mut decode(include_bytes!("fixtures/standard-types.bin")).unwrap();
    let fields = replaced::run(log, &[]).unwrap();
    for expected in ["{10.0.0.1:631: 1, [::1]:632: 2}", "[::1]:633", "1..=3"] {
        assert!(fields.contains(expected), "{fields}");
    }
}
