//! Invariants and `sometimes` properties.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use pavane_core::{Call, Data, Member, Node, Role, decode, encode};

use super::{Observation, Scenario};
use crate::lookups::{LookupKind, evaluate_property, record_lookup};
use crate::machine::ViewPropertyKind;

/// Read access to one node.
pub struct NodeView<'a> {
    node: &'a Node,
    roles: Vec<&'a dyn Any>,
    index: usize,
    group_index: usize,
    kind_name: &'static str,
    /// The term, if the node stands for a whole group under `run_unreplicated`, and the flag that records its read.
    unreplicated_term: Option<(u64, &'a AtomicBool)>,
    is_replaced: bool,
}

impl<'a> NodeView<'a> {
    pub(crate) fn new(
        node: &'a Node,
        index: usize,
        group_index: usize,
        kind_name: &'static str,
        unreplicated_term: Option<(u64, &'a AtomicBool)>,
        is_replaced: bool,
    ) -> Self {
        Self {
            node,
            roles: node.list_roles(),
            index,
            group_index,
            kind_name,
            unreplicated_term,
            is_replaced,
        }
    }

    /// Returns the role `R` if the node hosts or includes it. On a follower, a replicated role holds
    /// the entries applied so far.
    ///
    /// # Panics
    /// If the node has several copies of `R`, of which a property would otherwise miss all but one.
    pub fn get_role<R: Role>(&self) -> Option<&'a R> {
        let mut copies = self.list_role_copies();
        let role = copies.next();
        assert!(
            copies.next().is_none(),
            "`get_role::<{0}>()` is ambiguous, because node kind `{1}` has several copies of that role; use `list_role_copies::<{0}>()`, or get the role that includes one",
            R::INFO.name,
            self.kind_name
        );
        role
    }

    /// Like [`Self::get_role`], for a role that several hosted roles may include.
    pub fn list_role_copies<R: Role>(&self) -> impl Iterator<Item = &'a R> {
        let mut copies = self.roles.iter().filter_map(|role| role.downcast_ref());
        let first = record_lookup(LookupKind::Role, R::INFO.name, copies.next());
        first.into_iter().chain(copies)
    }

    /// Returns the sum of the node's permits in `pool`.
    pub fn get_load(&self, pool: pavane_core::CreditPool) -> pavane_core::Load {
        self.node.get_load(pool)
    }

    /// Returns the id of the node.
    pub fn get_member(&self) -> Member {
        Member::from_node(self.index)
    }

    /// Returns the id of the node's group, which is the member of its replicated role. Under
    /// [`Scenario::run_unreplicated`], that is the id of the node.
    pub fn get_group(&self) -> Member {
        match self.unreplicated_term {
            Some(_) => self.get_member(),
            None => Member::from_group(self.group_index),
        }
    }

    /// Whether this is a former process of the node, which [`Disk::Replaced`](super::Disk::Replaced) has left running.
    pub fn is_replaced(&self) -> bool {
        self.is_replaced
    }

    /// Returns the name of the node's kind.
    pub fn get_kind_name(&self) -> &'static str {
        self.kind_name
    }

    /// Returns the term in which the node runs its group's replicated role. Under
    /// [`Scenario::run_unreplicated`], each restart begins a higher term.
    pub fn get_leadership(&self) -> Option<u64> {
        let Some((term, is_read)) = self.unreplicated_term else {
            return self.node.get_leadership();
        };
        is_read.store(true, Ordering::Relaxed);
        Some(term)
    }
}

type NodePredicate = Arc<dyn Fn(&NodeView<'_>) -> bool + Send + Sync>;
type ViewFunction = Arc<dyn Fn(&NodeView<'_>) -> Option<Vec<u8>> + Send + Sync>;
type ViewPredicate = Arc<dyn Fn(&[&[u8]]) -> bool + Send + Sync>;

#[derive(Clone)]
pub(crate) struct NodeInvariant {
    pub name: String,
    pub holds: NodePredicate,
}

/// A property over views, without their type.
#[derive(Clone)]
pub(crate) struct ViewCheck {
    pub name: String,
    pub kind: ViewPropertyKind,
    pub get_view: ViewFunction,
    pub holds: ViewPredicate,
    pub codec: pavane_core::Codec,
    /// Whether another scenario of the package has a property of this name.
    pub is_shared: bool,
}

/// A `sometimes` property.
#[derive(Clone)]
pub(crate) enum Goal {
    Node(NodePredicate),
    /// A [`ViewCheck`] decides it.
    Views,
    Observation(Arc<dyn Fn(&Observation<'_>) -> bool + Send + Sync>),
}

impl Scenario {
    /// Requires `holds` of every node in every state.
    pub fn add_node_invariant(
        mut self,
        name: &str,
        holds: impl Fn(&NodeView<'_>) -> bool + Send + Sync + 'static,
    ) -> Self {
        let property_name = name.to_owned();
        self.node_invariants.push(NodeInvariant {
            name: name.to_owned(),
            holds: Arc::new(move |node| evaluate_property(&property_name, || holds(node))),
        });
        self
    }

    /// Requires `holds` of the views of every ordered pair of distinct nodes in every state.
    pub fn add_pair_invariant<V: Data>(
        self,
        name: &str,
        get_view: impl Fn(&NodeView<'_>) -> Option<V> + Send + Sync + 'static,
        holds: impl Fn(&V, &V) -> bool + Send + Sync + 'static,
    ) -> Self {
        let holds = move |views: &[V]| holds(&views[0], &views[1]);
        self.add_view_check(name, ViewPropertyKind::Pair, get_view, holds)
    }

    /// Like [`Self::add_pair_invariant`], for the pairs within each group.
    pub fn add_group_invariant<V: Data>(
        self,
        name: &str,
        get_view: impl Fn(&NodeView<'_>) -> Option<V> + Send + Sync + 'static,
        holds: impl Fn(&V, &V) -> bool + Send + Sync + 'static,
    ) -> Self {
        let holds = move |views: &[V]| holds(&views[0], &views[1]);
        self.add_view_check(name, ViewPropertyKind::GroupPair, get_view, holds)
    }

    /// Requires `holds` of all views in every state. It must not depend on their order.
    pub fn add_global_invariant<V: Data>(
        self,
        name: &str,
        get_view: impl Fn(&NodeView<'_>) -> Option<V> + Send + Sync + 'static,
        holds: impl Fn(&[V]) -> bool + Send + Sync + 'static,
    ) -> Self {
        self.add_view_check(name, ViewPropertyKind::Global, get_view, holds)
    }

    /// Requires the fault-free continuation to reach `holds`; see [`Self::require_progress`].
    pub fn add_progress_goal<V: Data>(
        self,
        name: &str,
        get_view: impl Fn(&NodeView<'_>) -> Option<V> + Send + Sync + 'static,
        holds: impl Fn(&[V]) -> bool + Send + Sync + 'static,
    ) -> Self {
        self.require_progress(&[])
            .add_view_check(name, ViewPropertyKind::Progress, get_view, holds)
    }

    /// Requires some state in which `holds` of some node.
    pub fn expect_node(
        self,
        name: &str,
        holds: impl Fn(&NodeView<'_>) -> bool + Send + Sync + 'static,
    ) -> Self {
        self.add_goal(name, Goal::Node(Arc::new(holds)))
    }

    /// Requires some state in which `holds` of the views.
    pub fn expect_views<V: Data>(
        self,
        name: &str,
        get_view: impl Fn(&NodeView<'_>) -> Option<V> + Send + Sync + 'static,
        holds: impl Fn(&[V]) -> bool + Send + Sync + 'static,
    ) -> Self {
        let kind = ViewPropertyKind::Goal(self.goals.len());
        self.add_goal(name, Goal::Views)
            .add_view_check(name, kind, get_view, holds)
    }

    /// Requires some execution that emits an event of which `holds`.
    pub fn expect_event<E: Data>(
        self,
        name: &str,
        holds: impl Fn(&E) -> bool + Send + Sync + 'static,
    ) -> Self {
        let holds =
            move |seen: &Observation<'_>| seen.get_event().is_some_and(|event| holds(&event));
        self.add_goal(name, Goal::Observation(Arc::new(holds)))
    }

    /// Requires some execution with a response of which `holds`.
    pub fn expect_response<C: Call>(
        self,
        name: &str,
        holds: impl Fn(&C, &C::Response) -> bool + Send + Sync + 'static,
    ) -> Self {
        let holds = move |seen: &Observation<'_>| {
            seen.get_response::<C>()
                .is_some_and(|(request, response)| holds(&request, &response))
        };
        self.add_goal(name, Goal::Observation(Arc::new(holds)))
    }

    /// Like [`Self::expect_response`], for a refusal.
    pub fn expect_refusal<C: Call>(
        self,
        name: &str,
        holds: impl Fn(&C, &pavane_core::Refusal) -> bool + Send + Sync + 'static,
    ) -> Self {
        let holds = move |seen: &Observation<'_>| {
            seen.get_refusal::<C>()
                .is_some_and(|(request, refusal)| holds(&request, &refusal))
        };
        self.add_goal(name, Goal::Observation(Arc::new(holds)))
    }

    fn add_goal(mut self, name: &str, goal: Goal) -> Self {
        self.goals.push((name.to_owned(), goal));
        self
    }

    fn add_view_check<V: Data>(
        mut self,
        name: &str,
        kind: ViewPropertyKind,
        get_view: impl Fn(&NodeView<'_>) -> Option<V> + Send + Sync + 'static,
        holds: impl Fn(&[V]) -> bool + Send + Sync + 'static,
    ) -> Self {
        let decode_view = |bytes: &&[u8]| decode(bytes).expect("a view decodes as its own type");
        self.view_checks.push(ViewCheck {
            name: name.to_owned(),
            kind,
            is_shared: false,
            codec: pavane_core::Codec::of::<V>(),
            get_view: Arc::new(move |node| get_view(node).map(|view| encode(&view))),
            holds: Arc::new(move |views| holds(&Vec::from_iter(views.iter().map(decode_view)))),
        });
        self
    }
}
