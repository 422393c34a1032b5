//! Credit-based admission: bounds the work that waits for each member, so that a slow one starves no other.
//!
//! A *permit* counts once in its pool, and once at each of its members. It belongs to the frame that
//! acquired it, or after `defer` to that frame's request, and ends with its owner.

use crate::{Context, Member, MemberSet, Refusal, RefusalKind};
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use xxhash_rust::const_xxh3;

/// Work that avoids one of the full members is admitted while this fraction of the limit is free. Its
/// own members may be full only of the work that they share with that one.
const RESERVE_DIVISOR: usize = 12;

/// Names one kind of work of a role, whose permits are counted together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CreditPool(u32);

impl CreditPool {
    /// Creates the pool `name`.
    pub const fn new(name: &str) -> Self {
        Self(const_xxh3::xxh3_64(name.as_bytes()) as u32)
    }
}

/// A sum of permits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// Their number.
    pub count: usize,
    /// Their size.
    pub byte_count: usize,
}

/// The capacity of a pool. A member has credit while its load is below a multiple of the free capacity
/// (dynamic thresholds; Choudhury and Hahne, 1998). One member may therefore use most of the capacity, but
/// `n` stopped members leave `1 / (1 + n * count_factor)` of it to the others.
#[derive(Clone, Copy, Debug)]
pub struct CreditLimit {
    /// The number of permits in the pool.
    pub count: usize,
    /// The size of the permits in all pools of the role.
    pub byte_count: usize,
    /// The multiple of the free count that a member may have.
    pub count_factor: usize,
    /// A member's bytes count this many times against [`Self::DEFAULT_FACTOR`] times the free ones.
    pub byte_weight: usize,
}

impl CreditLimit {
    /// The default of [`Self::count_factor`].
    pub const DEFAULT_FACTOR: usize = 8;

    /// Creates a limit of `count` permits, of any size.
    pub const fn new(count: usize) -> Self {
        Self {
            count,
            byte_count: usize::MAX,
            count_factor: Self::DEFAULT_FACTOR,
            byte_weight: 1,
        }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Permit {
    pool: CreditPool,
    members: MemberSet,
    byte_count: usize,
}

/// The permits of one frame or request.
#[derive(Clone, Default)]
pub(crate) enum Permits {
    #[default]
    Empty,
    /// The usual case, without an allocation.
    Single(CreditPool, Member, u32),
    #[allow(clippy::box_collection, reason = "the enum fits in 16 bytes")]
    List(Box<Vec<Permit>>),
}

impl Permits {
    fn to_list(&self) -> Vec<Permit> {
        match *self {
            Self::Empty => Vec::new(),
            Self::Single(pool, member, byte_count) => vec![Permit {
                pool,
                members: MemberSet::from_iter([member]),
                byte_count: byte_count as usize,
            }],
            Self::List(ref permits) => permits.to_vec(),
        }
    }

    fn push_permit(&mut self, permit: Permit) {
        if let Self::List(permits) = self {
            return permits.push(permit);
        }
        let mut permits = self.to_list();
        permits.push(permit);
        *self = Self::List(Box::new(permits));
    }
}

impl BorshSerialize for Permits {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.to_list().serialize(writer)
    }
}

impl BorshDeserialize for Permits {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let permits = Some(Vec::deserialize_reader(reader)?).filter(|permits| !permits.is_empty());
        Ok(permits.map_or(Self::Empty, |permits| Self::List(Box::new(permits))))
    }
}

struct PoolLoads {
    pool: CreditPool,
    total: Load,
    /// By [`compute_load_index`].
    by_member: Vec<Load>,
}

#[inline]
fn compute_load_index(member: Member) -> usize {
    let group_index = member.get_group_index().map(|index| 2 * index + 1);
    group_index.unwrap_or(2 * member.to_bits() as usize)
}

impl PoolLoads {
    #[inline]
    fn get_load(&self, member: Member) -> Load {
        let load = self.by_member.get(compute_load_index(member));
        load.copied().unwrap_or_default()
    }
}

/// The sums of a role's permits. The checker's states omit them, and derive them from the permits.
#[derive(Default)]
pub(crate) struct Credits {
    pools: Vec<PoolLoads>,
    total: Load,
}

fn add_load(load: &mut Load, byte_count: usize) {
    (load.count, load.byte_count) = (load.count + 1, load.byte_count + byte_count);
}

fn subtract_load(load: &mut Load, byte_count: usize) {
    (load.count, load.byte_count) = (load.count - 1, load.byte_count - byte_count);
}

impl Credits {
    #[inline]
    fn find_pool(&self, pool: CreditPool) -> Option<&PoolLoads> {
        self.pools.iter().find(|loads| loads.pool == pool)
    }

    #[inline]
    pub fn get_load(&self, pool: CreditPool) -> Load {
        self.find_pool(pool)
            .map_or(Load::default(), |loads| loads.total)
    }

    #[inline]
    fn update_loads(
        &mut self,
        pool: CreditPool,
        members: impl IntoIterator<Item = Member>,
        update: impl Fn(&mut Load),
    ) {
        let index = self.pools.iter().position(|loads| loads.pool == pool);
        let index = index.unwrap_or_else(|| {
            let (total, by_member) = Default::default();
            self.pools.push(PoolLoads {
                pool,
                total,
                by_member,
            });
            self.pools.len() - 1
        });
        let loads = &mut self.pools[index];
        update(&mut self.total);
        update(&mut loads.total);
        for index in members.into_iter().map(compute_load_index) {
            if index >= loads.by_member.len() {
                loads.by_member.resize(index + 1, Load::default());
            }
            update(&mut loads.by_member[index]);
        }
    }

    #[inline]
    fn update_permits(&mut self, permits: &Permits, update: impl Fn(&mut Load, usize)) {
        match *permits {
            Permits::Empty => {}
            Permits::Single(pool, member, byte_count) => {
                self.update_loads(pool, [member], |load| update(load, byte_count as usize))
            }
            Permits::List(ref permits) => permits.iter().for_each(|permit| {
                let members = (0..permit.members.len()).map(|index| permit.members.get_at(index));
                self.update_loads(permit.pool, members, |load| update(load, permit.byte_count))
            }),
        }
    }

    /// Counts `permits`, which were decoded.
    pub fn restore_permits(&mut self, permits: &Permits) {
        self.update_permits(permits, add_load);
    }

    #[inline]
    pub fn release_permits(&mut self, permits: &mut Permits) {
        if !matches!(permits, Permits::Empty) {
            self.update_permits(&std::mem::take(permits), subtract_load);
        }
    }

    #[inline]
    fn is_full(&self, pool_load: Load, load: Load, limit: CreditLimit) -> bool {
        let free_count = limit.count.saturating_sub(pool_load.count);
        let free_bytes = limit.byte_count.saturating_sub(self.total.byte_count);
        load.count >= free_count.saturating_mul(limit.count_factor)
            || load.byte_count.saturating_mul(limit.byte_weight)
                >= free_bytes.saturating_mul(CreditLimit::DEFAULT_FACTOR)
    }

    /// Whether the member with `load` lacks credit. Members that stop one after another would each take
    /// most of what is left, so it also does if it and those with greater loads have the share of as many stopped ones.
    fn lacks_credit(&self, loads: &PoolLoads, load: Load, limit: CreditLimit) -> bool {
        let exceeds_share = |get_amount: fn(&Load) -> usize,
                             total: usize,
                             limit: usize,
                             factor: usize,
                             weight: usize| {
            let own = get_amount(&load);
            let greater = loads
                .by_member
                .iter()
                .map(get_amount)
                .filter(|&amount| amount > own);
            let (count, sum) =
                greater.fold((1, own), |(count, sum), amount| (count + 1, sum + amount));
            // A permit may name several of them.
            let sum = sum.min(total);
            sum.saturating_mul(weight)
                >= limit
                    .saturating_sub(sum)
                    .saturating_mul(factor)
                    .saturating_mul(count)
        };
        self.is_full(loads.total, load, limit)
            || self.is_full(loads.total, loads.total, limit)
                && (exceeds_share(
                    |load| load.count,
                    loads.total.count,
                    limit.count,
                    limit.count_factor,
                    1,
                ) || exceeds_share(
                    |load| load.byte_count,
                    loads.total.byte_count,
                    limit.byte_count,
                    CreditLimit::DEFAULT_FACTOR,
                    limit.byte_weight,
                ))
    }

    /// Whether work for `members` may use the capacity that the full members have left. Any of its own
    /// may have stopped, so none gets more permits than if it were the only one.
    #[cold]
    fn can_use_reserve(&self, loads: &PoolLoads, members: &[Member], limit: CreditLimit) -> bool {
        let max_count = limit.count - limit.count / (CreditLimit::DEFAULT_FACTOR + 1);
        let is_avoided =
            |index| (members.iter()).all(|&member| compute_load_index(member) != index);
        limit.count.saturating_sub(loads.total.count) > limit.count / RESERVE_DIVISOR
            && limit.byte_count.saturating_sub(self.total.byte_count)
                > limit.byte_count / RESERVE_DIVISOR
            && (members.iter()).all(|&member| loads.get_load(member).count < max_count)
            && (loads.by_member.iter().enumerate()).any(|(index, &load)| {
                load.count > 0 && self.is_full(loads.total, load, limit) && is_avoided(index)
            })
    }

    #[inline]
    fn get_pool(&self, pool: CreditPool) -> &PoolLoads {
        static EMPTY: PoolLoads = PoolLoads {
            pool: CreditPool(0),
            total: Load {
                count: 0,
                byte_count: 0,
            },
            by_member: Vec::new(),
        };
        self.find_pool(pool).unwrap_or(&EMPTY)
    }
}

impl Context<'_> {
    /// Like [`Self::acquire_permit`], unless [`Self::find_full_member`] finds one.
    ///
    /// # Errors
    /// [`RefusalKind::Overloaded`], with the name of that member.
    pub fn try_acquire_permit(
        &mut self,
        pool: CreditPool,
        limit: CreditLimit,
        members: &[Member],
        byte_count: usize,
    ) -> Result<(), Refusal> {
        if let Some(member) = self.find_full_member(pool, limit, members) {
            let count = self.get_member_load(pool, member).count;
            let message = format!("{count} requests wait for {}", self.format_member(member));
            return Err(Refusal::new(RefusalKind::Overloaded, message));
        }
        self.acquire_permit(pool, members, byte_count);
        Ok(())
    }

    /// Counts work of `byte_count` bytes that waits for the distinct `members`, whatever their loads. The
    /// permit ends with the running frame, or after `defer` with its request. It is volatile.
    #[inline]
    pub fn acquire_permit(&mut self, pool: CreditPool, members: &[Member], byte_count: usize) {
        let services = &mut *self.services;
        let update = |load: &mut Load| add_load(load, byte_count);
        if let (Permits::Empty, &[member], Ok(byte_count)) =
            (&services.permits, members, byte_count.try_into())
        {
            services.credits.update_loads(pool, [member], update);
            services.permits = Permits::Single(pool, member, byte_count);
        } else {
            let members = MemberSet::from_iter(members.iter().copied());
            let distinct_members = (0..members.len()).map(|index| members.get_at(index));
            services
                .credits
                .update_loads(pool, distinct_members, update);
            services.permits.push_permit(Permit {
                pool,
                members,
                byte_count,
            });
        }
    }

    /// Returns the first of `members` that lacks the credit for further work on all of them.
    #[inline]
    pub fn find_full_member(
        &self,
        pool: CreditPool,
        limit: CreditLimit,
        members: &[Member],
    ) -> Option<Member> {
        let credits = &self.services.credits;
        // No load exceeds the total.
        if !credits.is_full(credits.total, credits.total, limit) {
            return None;
        }
        let loads = credits.get_pool(pool);
        let is_full = |&member: &Member| credits.lacks_credit(loads, loads.get_load(member), limit);
        let member = members.iter().copied().find(is_full);
        member.filter(|_| !credits.can_use_reserve(loads, members, limit))
    }

    /// Returns whether the load of `member` is below its share of `limit`.
    pub fn has_credit(&self, pool: CreditPool, limit: CreditLimit, member: Member) -> bool {
        let loads = self.services.credits.get_pool(pool);
        !(self.services.credits).lacks_credit(loads, loads.get_load(member), limit)
    }

    /// Returns the sum of this role's permits in `pool`.
    #[inline]
    pub fn get_load(&self, pool: CreditPool) -> Load {
        self.services.credits.get_load(pool)
    }

    /// Returns the sum of those that name `member`.
    pub fn get_member_load(&self, pool: CreditPool, member: Member) -> Load {
        self.services.credits.get_pool(pool).get_load(member)
    }

    /// Returns the sum of this role's permits in all pools.
    #[inline]
    pub fn get_total_load(&self) -> Load {
        self.services.credits.total
    }
}
