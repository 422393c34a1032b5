//! Resolves the host names of peers on threads, and keeps each host's last result for an outage of DNS.

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc;
use std::time::Duration;

use foldhash::HashMap;

use super::Waker;
use crate::tls::get_host;

/// The wait for a lookup after which the host's last result is used.
const FALLBACK_DELAY: Duration = Duration::from_millis(100);
/// Further lookups wait for a thread.
const MAX_THREAD_COUNT: usize = 64;

type LookupResult = io::Result<Vec<SocketAddr>>;

/// The result for the `address` that the node `index` had at the request.
pub(super) struct Resolution {
    pub index: usize,
    pub address: Box<str>,
    pub result: LookupResult,
}

struct Lookup {
    host: Box<str>,
    is_started: bool,
    /// When the last result is used instead, if the host has one.
    fallback_time: Option<Duration>,
    /// The index and the address of each node that waits.
    requests: Vec<(usize, Box<str>)>,
}

pub(super) struct Resolver {
    look_up: fn(&str) -> LookupResult,
    lookups: Vec<Lookup>,
    last_results: HashMap<Box<str>, Vec<SocketAddr>>,
    sender: mpsc::Sender<(Box<str>, LookupResult)>,
    receiver: mpsc::Receiver<(Box<str>, LookupResult)>,
    waker: Waker,
}

impl Resolver {
    pub fn new(waker: Waker) -> Self {
        let (sender, receiver) = mpsc::channel();
        Self {
            look_up: |host| resolve_addresses(&format!("{host}:0")),
            lookups: Vec::new(),
            last_results: HashMap::default(),
            sender,
            receiver,
            waker,
        }
    }

    /// Makes [`Self::take_resolutions`] return one result for the node `index`.
    pub fn request_resolution(&mut self, index: usize, address: &str, now: Duration) {
        let (host, request) = (get_host(address), (index, address.into()));
        match self.lookups.iter_mut().find(|lookup| *lookup.host == *host) {
            Some(lookup) => lookup.requests.push(request),
            None => self.lookups.push(Lookup {
                host: host.into(),
                is_started: false,
                fallback_time: (self.last_results.contains_key(host))
                    .then_some(now + FALLBACK_DELAY),
                requests: vec![request],
            }),
        }
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        let awaited = self
            .lookups
            .iter()
            .filter(|lookup| !lookup.requests.is_empty());
        awaited.filter_map(|lookup| lookup.fallback_time).min()
    }

    /// Starts the waiting lookups, and returns the results that are ready.
    pub fn take_resolutions(&mut self, now: Duration) -> Vec<Resolution> {
        let mut resolutions = Vec::new();
        while let Ok((host, result)) = self.receiver.try_recv() {
            if let Ok(addresses) = &result {
                self.last_results.insert(host.clone(), addresses.clone());
            }
            let result = self.last_results.get(&host).map_or(result.as_ref(), Ok);
            for mut lookup in self.lookups.extract_if(.., |lookup| lookup.host == host) {
                lookup.answer_requests(result, &mut resolutions);
            }
        }
        for (position, lookup) in self.lookups.iter_mut().enumerate() {
            if lookup.fallback_time.is_some_and(|time| time <= now) {
                lookup.answer_requests(Ok(&self.last_results[&lookup.host]), &mut resolutions);
            }
            if position < MAX_THREAD_COUNT && !std::mem::replace(&mut lookup.is_started, true) {
                let (host, look_up) = (lookup.host.clone(), self.look_up);
                let (sender, waker) = (self.sender.clone(), self.waker.clone());
                let thread = std::thread::Builder::new().name("resolver".to_owned());
                if let Err(error) = thread.spawn(move || {
                    _ = sender.send((host.clone(), look_up(&host)));
                    waker.wake_loop();
                }) {
                    _ = self.sender.send((lookup.host.clone(), Err(error)));
                    self.waker.wake_loop();
                }
            }
        }
        resolutions
    }
}

impl Lookup {
    fn answer_requests(
        &mut self,
        result: Result<&Vec<SocketAddr>, &io::Error>,
        resolutions: &mut Vec<Resolution>,
    ) {
        for (index, address) in self.requests.drain(..) {
            let port = address.rsplit(':').next().unwrap_or_default().parse();
            let result = match (result, port) {
                (Ok(addresses), Ok(port)) => Ok(Vec::from_iter(
                    addresses
                        .iter()
                        .map(|address| SocketAddr::new(address.ip(), port)),
                )),
                (Err(error), _) => Err(io::Error::other(error.to_string())),
                (_, Err(error)) => Err(io::Error::other(error)),
            };
            resolutions.push(Resolution {
                index,
                address,
                result,
            });
        }
    }
}

/// Resolves `host:port` to at least one address. IPv4 comes first, since a listener takes the first.
pub(crate) fn resolve_addresses(address: &str) -> LookupResult {
    let mut addresses = Vec::from_iter(address.to_socket_addrs()?);
    addresses.sort_by_key(SocketAddr::is_ipv6);
    match addresses.is_empty() {
        true => Err(io::Error::other(format!("`{address}` has no IP address"))),
        false => Ok(addresses),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn resolve_address(resolver: &mut Resolver, address: &str, delay: Duration) -> Option<String> {
        resolver.request_resolution(0, address, Duration::ZERO);
        loop {
            if let Some(resolution) = resolver.take_resolutions(delay).pop() {
                return Some(resolution.result.ok()?[0].to_string());
            }
            std::thread::yield_now();
        }
    }

    #[test]
    fn last_result_of_a_host_replaces_only_a_failed_or_slow_lookup() {
        let resolver = &mut Resolver::new(Waker::new().unwrap());
        resolver.look_up = |_| resolve_addresses("192.0.2.1:0");
        assert_eq!(
            resolve_address(resolver, "a:1", Duration::ZERO).unwrap(),
            "192.0.2.1:1"
        );
        resolver.look_up = |_| resolve_addresses("192.0.2.2:0");
        assert_eq!(
            resolve_address(resolver, "a:1", Duration::ZERO).unwrap(),
            "192.0.2.2:1"
        );

        resolver.look_up = |_| Err(io::ErrorKind::TimedOut.into());
        assert_eq!(
            resolve_address(resolver, "a:2", Duration::ZERO).unwrap(),
            "192.0.2.2:2"
        );
        assert_eq!(resolve_address(resolver, "b:2", FALLBACK_DELAY), None);
        resolver.look_up = |_| loop {
            std::thread::park()
        };
        assert_eq!(
            resolve_address(resolver, "a:3", FALLBACK_DELAY).unwrap(),
            "192.0.2.2:3"
        );
    }
}
