//! The text of states, messages, actions and coverage sites.

use std::collections::BTreeMap;

use pavane_core::exposure::hide_exposure;
use pavane_core::{
    ActionKind, Arrival, Codec, Delivery, Member, Message, ProcedureInfo, Refusal, SiteKind, decode,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::SystemMachine;
use super::encoding::{ClientRequest, Envelope};
use super::steps::NodeAction;
use crate::machine::{Item, Site};
use crate::scenario::{Disk, Occurrence};
use crate::transitions::format_location;

const CRASH_POINT_BIT: u64 = 1 << 31;

pub(super) fn get_site_id(procedure: &ProcedureInfo, site: u32) -> u64 {
    let hash = xxh3_64_with_seed(
        procedure.name.as_bytes(),
        xxh3_64(procedure.protocol.as_bytes()),
    );
    hash << 32 | u64::from(site)
}

pub(super) fn get_crash_point_id(procedure: &ProcedureInfo, site: u32) -> u64 {
    get_site_id(procedure, site) | CRASH_POINT_BIT
}

pub(super) fn locate_site(procedure: &ProcedureInfo, site: u32) -> String {
    let line = procedure
        .sites
        .get(site as usize)
        .map_or(0, |site| site.line);
    format_location(procedure.file, line)
}

fn describe_payload(codec: Codec, payload: &[u8]) -> String {
    (codec.describe)(payload).unwrap_or_else(|error| format!("<{error}>"))
}

impl SystemMachine {
    fn describe_member(&self, member: Member) -> String {
        match member.get_node_index() {
            Some(node) => self.plan.layout.nodes[node].name.clone(),
            None => format!("{member:?}"),
        }
    }

    /// Panics if an HTTP client would get an error instead of the result `payload`.
    pub(super) fn verify_json_form(&self, request: &ClientRequest, payload: &[u8]) {
        let info = self.get_request(request).info;
        if let Err(error) = (info.format_json_response)(payload) {
            panic!("the result of `{}` has no JSON form: {error}", info.name);
        }
    }

    pub(super) fn describe_response(
        &self,
        request: &ClientRequest,
        result: &Result<Vec<u8>, Refusal>,
    ) -> String {
        let info = self.get_request(request).info;
        let result = match result {
            Ok(payload) => describe_payload(info.response_codec, payload),
            Err(refusal) => format!("refused as {:?}: {refusal}", refusal.kind),
        };
        format!(
            "answers {} of client {}: {result}",
            info.name, request.client_index
        )
    }

    fn describe_request(&self, request: &ClientRequest) -> String {
        let info = self.get_request(request).info;
        let payload = describe_payload(info.request_codec, &request.payload);
        format!("client {} -> {} {payload}", request.client_index, info.name)
    }

    fn describe_message(&self, message: &Message) -> String {
        let header = &message.header;
        let (sender, receiver) = (
            self.describe_member(header.sender),
            self.describe_member(header.receiver),
        );
        let content = match (&header.delivery, self.find_point(message)) {
            (Delivery::Acknowledgement(number), _) => format!("acknowledgement {}", number.index),
            (Delivery::Deferral(number), _) => format!("deferral {}", number.index),
            _ if header.part == pavane_core::PartId::COLLECTOR => {
                format!("collector message {:08x}", xxh3_64(&message.payload) as u32)
            }
            (_, None) => "surplus label".to_owned(),
            (_, Some((part, point))) => format!(
                "{}.{}.{} = {}",
                part.procedure.name,
                part.name,
                point.name,
                describe_payload(point.codec, &message.payload)
            ),
        };
        format!("{sender} -> {receiver} {content}")
    }

    pub(super) fn describe_value(&self, item: Item<'_>) -> String {
        match item {
            Item::State(index, state) => {
                let (mut lines, header) =
                    self.read_node(index, state, |header, node| (node.describe_state(), header));
                let nonce = self.compute_nonce(index, header.restart_count);
                lines.push(("boot_nonce".to_owned(), nonce.to_string()));
                for deposed in super::failover::list_deposed_leaders(state) {
                    let (fields, term) = self.read_node(index, &deposed.state, |header, node| {
                        let term = self.compute_nonce(index, header.restart_count);
                        (node.describe_state(), term)
                    });
                    lines.extend(
                        fields.into_iter().map(|(name, value)| {
                            (format!("(deposed in term {term}) {name}"), value)
                        }),
                    );
                }
                lines
                    .iter()
                    .map(|(name, value)| format!("{name}: {value}\n"))
                    .collect()
            }
            Item::Message(bytes) => match Envelope::decode_message(bytes) {
                Envelope::Message { message, .. } => self.describe_message(&message),
                Envelope::Request(request)
                | Envelope::RepeatedRequest(request)
                | Envelope::RefusedRequest(request) => self.describe_request(&request),
                Envelope::LateRequest(request) => {
                    format!("{} (late)", self.describe_request(&request))
                }
                Envelope::HostCall { call, .. } => {
                    format!("the result of the host call `{}`", call.name)
                }
                Envelope::LeaderChange { group, .. } => {
                    format!(
                        "the notice that {} has a new leader",
                        self.describe_member(group)
                    )
                }
                Envelope::Restore { node, .. } => {
                    format!("an old disk of {}", self.describe_member(node))
                }
            },
            Item::Event(bytes) => match decode(bytes).expect("the checker encoded the event") {
                Occurrence::Event(event) => event.type_name.into_owned(),
                Occurrence::Request { name, .. } => name,
                Occurrence::Timers(_) => "a change of timers".to_owned(),
            },
            Item::Observer(bytes) => {
                let states: Vec<Vec<u8>> = decode(bytes).expect("the checker encoded the observer");
                let monitors = self.scenario.monitors.iter().zip(states);
                monitors
                    .map(|(m, state)| {
                        format!("{}: {}\n", m.name, describe_payload(m.codec, &state))
                    })
                    .collect()
            }
        }
    }

    pub(super) fn describe_node_action(action: &NodeAction) -> String {
        let action = match action {
            NodeAction::Core(action) | NodeAction::RepeatedStart(action) => action,
            NodeAction::Fail(_) => return "fails permanently".to_owned(),
            NodeAction::Stop => return "stops".to_owned(),
            NodeAction::Restart(Disk::Intact) => return "crashes and restarts".to_owned(),
            NodeAction::Restart(Disk::Empty) => {
                return "crashes and restarts with an empty disk".to_owned();
            }
            NodeAction::Restart(Disk::Proven) => {
                return "crashes and restarts with a proven disk".to_owned();
            }
            NodeAction::Restart(Disk::Replaced) => {
                return "is replaced, and keeps running".to_owned();
            }
            NodeAction::Restart(Disk::Old) => return "has its disk copied".to_owned(),
            NodeAction::RestartFromSetup(index) => {
                return format!("crashes and restarts with its old disk {index} of the setup");
            }
        };
        let verb = match action.kind {
            ActionKind::StartOnCondition | ActionKind::StartOnTimer => "starts",
            ActionKind::Timeout => "times out in",
            ActionKind::Abandon => "abandons",
            ActionKind::Sleep | ActionKind::Wake => "continues",
            ActionKind::Receive => "takes a buffered message in",
            ActionKind::Retransmit => "retransmits",
            ActionKind::Collect => super::channels::COLLECTION_TEXT,
        };
        let Some(part) = action.part else {
            return verb.to_owned();
        };
        // The checker only compares and prints this text, so the frame's origin is not exposed.
        let frame = hide_exposure(|| (action.frame).map(|id| format!(".{}@{id:?}", part.name)));
        format!(
            "{verb} {}{}",
            part.procedure.name,
            frame.unwrap_or_default()
        )
    }

    /// Lists the sites of the procedures of every node kind, also of one that the scenario lacks, but not of an omitted log.
    pub(super) fn collect_sites(&self) -> Vec<Site> {
        let hosted = self.system.kinds.iter().flat_map(|kind| kind.roles);
        let roles = hosted.flat_map(|hosted| hosted.info.list_roles());
        let roles = Vec::from_iter(roles.map(|role| role.id));
        let procedures = (self.system.list_protocols().into_iter())
            .flat_map(|protocol| protocol.procedures)
            .filter(|procedure| procedure.roles.iter().any(|role| roles.contains(role)))
            .map(|&procedure| (procedure, &[][..]));
        let parts = (self.plan.parts.values()).map(|part| (part.procedure, part.points));
        let omitted_roles = self.plan.list_omitted_roles();
        let is_running = |(procedure, _): &(&ProcedureInfo, _)| {
            !(procedure.roles.iter()).any(|role| omitted_roles.contains(role))
        };
        let mut sites = BTreeMap::new();
        for (procedure, points) in procedures.chain(parts).filter(is_running) {
            let mut add_site = |id, kind, index: u32| {
                let Some(site) = procedure.sites.get(index as usize) else {
                    return;
                };
                let (location, description) = (
                    locate_site(procedure, index),
                    format!("{}: {}", procedure.name, site.text),
                );
                sites.insert(
                    (procedure.file, site.line, id),
                    Site {
                        id,
                        kind,
                        file: procedure.file,
                        line: site.line,
                        location,
                        description,
                    },
                );
            };
            for (site, index) in procedure.sites.iter().zip(0..) {
                let kind = if site.kind == SiteKind::Branch {
                    "branch"
                } else {
                    "statement"
                };
                add_site(get_site_id(procedure, index), kind, index);
                if ["wait ", "sleep ", "yield "]
                    .iter()
                    .any(|keyword| site.text.starts_with(keyword))
                {
                    add_site(get_crash_point_id(procedure, index), "crash point", index);
                }
            }
            for point in points
                .iter()
                .filter(|point| point.arrival != Arrival::Starts && !point.is_label)
            {
                add_site(
                    get_crash_point_id(procedure, point.site),
                    "crash point",
                    point.site,
                );
            }
        }
        sites.into_values().collect()
    }
}
