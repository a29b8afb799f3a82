//! Shares a number of bytes among namespaces, and among each namespace's sessions.
//!
//! Anybody may use the bytes up to the limit, so a lone namespace has them all. Past the limit, room
//! is kept for those who hold little, and the total stays under twice the limit:
//!
//! | Who | Gets in while |
//! |---|---|
//! | A session that holds nothing | The total is under 1.5 times the limit |
//! | The nth namespace to hold any | It holds under 1/2n² of the limit. These add up to under a third |

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use crate::SessionId;
use quorate_protocol::record::Namespace;

/// Whom bytes are charged to.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Account {
    pub(crate) session: SessionId,
    pub(crate) namespace: Namespace,
}

/// How full the shared resource is. `total` may include bytes that are charged to nobody.
#[derive(Clone, Copy)]
pub(crate) struct Level {
    pub(crate) total: usize,
    pub(crate) limit: usize,
    pub(crate) session_limit: usize,
}

#[derive(Default)]
pub(crate) struct Budget {
    sessions: BTreeMap<SessionId, usize>,
    namespaces: BTreeMap<Namespace, usize>,
}

fn subtract<K: Ord>(held: &mut BTreeMap<K, usize>, key: K, bytes: usize) {
    if let Entry::Occupied(mut entry) = held.entry(key) {
        *entry.get_mut() -= bytes;
        if *entry.get() == 0 {
            entry.remove();
        }
    }
}

impl Budget {
    pub(crate) fn held_by(&self, namespace: &Namespace) -> usize {
        self.namespaces.get(namespace).copied().unwrap_or(0)
    }

    pub(crate) fn has_room(&self, account: Account, level: Level) -> bool {
        let Level { total, limit, session_limit } = level;
        if total < limit.min(session_limit) {
            return true;
        }
        let of_session = self.sessions.get(&account.session).copied().unwrap_or(0);
        let of_namespace = self.held_by(&account.namespace);
        let rank = self.namespaces.len() + usize::from(of_namespace == 0);
        let is_modest = of_namespace <= limit / (2 * rank * rank);
        of_session < session_limit.max(1)
            && (total < limit
                || (of_session == 0 && total < limit + limit / 2)
                || (is_modest && total <= 2 * limit))
    }

    pub(crate) fn charge(&mut self, account: Account, bytes: usize) {
        if bytes > 0 {
            *self.sessions.entry(account.session).or_default() += bytes;
            *self.namespaces.entry(account.namespace).or_default() += bytes;
        }
    }

    pub(crate) fn release(&mut self, account: Account, bytes: usize) {
        subtract(&mut self.sessions, account.session, bytes);
        subtract(&mut self.namespaces, account.namespace, bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIMIT: usize = 1 << 20;

    #[test]
    fn greedy_namespaces_leave_room_for_one_more() {
        let (mut budget, mut total, mut session) = (Budget::default(), 0, 0);
        let level = |total| Level { total, limit: LIMIT, session_limit: LIMIT / 4 };
        for namespace in 0..100 {
            let namespace = Namespace([namespace; 8]);
            assert!(budget.has_room(Account { session, namespace }, level(total)));
            while budget.has_room(Account { session, namespace }, level(total)) {
                budget.charge(Account { session, namespace }, 100);
                (total, session) = (total + 100, session + 1);
            }
        }
        assert!(total < 2 * LIMIT);
    }

    #[test]
    fn what_is_released_leaves_no_entry() {
        let (mut budget, namespace) = (Budget::default(), Namespace([0; 8]));
        (0..3).for_each(|session| budget.charge(Account { session, namespace }, 7));
        (0..3).for_each(|session| budget.release(Account { session, namespace }, 7));
        assert!(budget.sessions.is_empty() && budget.namespaces.is_empty());
    }
}
