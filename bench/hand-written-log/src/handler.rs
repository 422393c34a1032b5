//! Registers plain functions with the node. Each runs in one step, in a frame that holds only its input.

use std::any::Any;
use std::marker::PhantomData;
use std::{fmt, io};

use pavane_core::{
    Arrival, Codec, Context, Data, Frame, Member, PartId, PartInfo, PointInfo, ProcedureInfo,
    Readiness, Role, SchemaHash, SiteInfo, SiteKind, TriggerInfo, TriggerKind, Wait, Wake, decode,
};

pub const PROTOCOL_NAME: &str = "HandWrittenLog";

/// A function that runs for each message of one type.
pub trait Handler: 'static {
    type Role: Role;
    type Message: Data;

    fn handle(role: &mut Self::Role, sender: Member, message: Self::Message, context: &mut Context);
}

/// A function that runs at the start, for each request, or while a condition holds.
pub trait Trigger: 'static {
    type Role: Role;
    type Input: Data;

    fn is_enabled(_role: &Self::Role, _context: &Context) -> bool {
        true
    }

    fn run(role: &mut Self::Role, input: Self::Input, context: &mut Context);
}

/// It has no size, so a message allocates no frame.
struct HandlerFrame<H>(PhantomData<H>);

struct TriggerFrame<T: Trigger>(Option<T::Input>);

impl<H: Handler> Frame for HandlerFrame<H> {
    fn resume(
        &mut self,
        role: &mut dyn Any,
        context: &mut Context,
        wake: Wake,
    ) -> io::Result<Wait> {
        if let Wake::Message {
            sender, payload, ..
        } = wake
        {
            let role = role.downcast_mut().expect("the part belongs to this role");
            H::handle(role, sender, decode(payload)?, context);
        }
        Ok(Wait::Done)
    }

    fn classify(&self, _: u16, _: &[u64]) -> Readiness {
        Readiness::Ready
    }

    fn get_site(&self) -> u32 {
        0
    }

    fn encode(&self, _: &mut Vec<u8>) {}
}

impl<T: Trigger> Frame for TriggerFrame<T> {
    fn resume(&mut self, role: &mut dyn Any, context: &mut Context, _: Wake) -> io::Result<Wait> {
        let role = role.downcast_mut().expect("the part belongs to this role");
        T::run(
            role,
            self.0.take().expect("a trigger takes one step"),
            context,
        );
        Ok(Wait::Done)
    }

    fn classify(&self, _: u16, _: &[u64]) -> Readiness {
        Readiness::Never
    }

    fn get_site(&self) -> u32 {
        0
    }

    fn encode(&self, _: &mut Vec<u8>) {}
}

impl<H> fmt::Debug for HandlerFrame<H> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(std::any::type_name::<H>())
    }
}

impl<T: Trigger> fmt::Debug for TriggerFrame<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(std::any::type_name::<T>())
    }
}

static PROCEDURE: ProcedureInfo = ProcedureInfo {
    protocol: PROTOCOL_NAME,
    name: "handler",
    file: file!(),
    declared_versions: pavane_core::VersionRange::ALL,
    versions: pavane_core::VersionRange::ALL,
    fingerprint: 0,
    previous_fingerprint: 0,
    schema: SchemaHash::new(|_| ()),
    result_schema: SchemaHash::new(|_| ()),
    is_durable: false,
    roles: &[],
    regions: &[],
    spawned_procedures: &[],
    has_returns: false,
    is_recurring: false,
    is_upgrade: false,
    is_never_shed: false,
    has_several_names: true,
    callees: &[],
    has_only_plain_receives: false,
    can_leave_names_waiting: true,
    first_points: &[],
    sites: &[SiteInfo {
        kind: SiteKind::Statement,
        line: line!(),
        hash: 0,
        text: "handler",
    }],
};

const fn create_empty_part<R: Role>(name: &'static str) -> PartInfo {
    PartInfo {
        id: PartId::new(name, 0, 0),
        procedure: &PROCEDURE,
        name,
        role: R::INFO.id,
        points: &[],
        has_unbounded_input: false,
        senders: pavane_core::Senders::Unknown,
        trigger: None,
        create: None,
        decode: |_| Err(io::Error::other("a handler's frame is never stored")),
        describe_keys: None,
    }
}

pub const fn create_part<H: Handler>(name: &'static str) -> PartInfo {
    PartInfo {
        points: const {
            &[PointInfo {
                name: "message",
                site: 0,
                sender: ("peer", 0),
                is_label: false,
                is_gather: false,
                arrival: Arrival::Starts,
                codec: Codec::of::<H::Message>(),
                join: None,
            }]
        },
        create: Some(|| Box::new(HandlerFrame::<H>(PhantomData))),
        ..create_empty_part::<H::Role>(name)
    }
}

pub const fn create_trigger<T: Trigger>(name: &'static str, kind: TriggerKind) -> PartInfo {
    PartInfo {
        trigger: Some(TriggerInfo {
            kind,
            guard: |role, context| {
                T::is_enabled(
                    role.downcast_ref().expect("the part belongs to this role"),
                    context,
                )
            },
            limit: |_, _| usize::MAX,
            create: |input| Ok(Box::new(TriggerFrame::<T>(Some(decode(input)?)))),
        }),
        ..create_empty_part::<T::Role>(name)
    }
}

/// Implements `Role` for a struct with a `Default` and at most one durable field.
macro_rules! implement_role {
    ($role:ident, $family:expr, $(durable $field:ident,)? parts [$($part:ident),*]) => {
        impl pavane_core::RoleState for $role {
            fn find_role(&mut self, id: pavane_core::RoleId) -> Option<&mut dyn std::any::Any> {
                (id == Self::INFO.id).then_some(self)
            }

            fn list_roles<'a>(&'a self, roles: &mut Vec<&'a dyn std::any::Any>) {
                roles.push(self);
            }

            fn visit_fields(&mut self, _visit: &mut dyn FnMut(&'static str, pavane_core::Field)) {
                $(_visit(
                    concat!(stringify!($role), ".", stringify!($field)),
                    pavane_core::Field::Durable(&mut self.$field),
                );)?
            }
        }

        impl Role for $role {
            const INFO: pavane_core::RoleInfo = pavane_core::RoleInfo {
                name: stringify!($role),
                id: pavane_core::RoleId::new(stringify!($role)),
                declaration: pavane_core::Declaration::of::<Self>(module_path!()),
                family: $family,
                includes: &[],
                parameters: &[],
            };

            fn create(_: &pavane_core::Parameters) -> Self {
                Self::default()
            }

            fn register_parts<P: Protocol>(parts: &mut Vec<&'static PartInfo>) {
                parts.extend([$(&$part),*]);
            }
        }
    };
}
pub(crate) use implement_role;
