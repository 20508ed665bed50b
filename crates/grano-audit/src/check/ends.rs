//! Links and terms that ended with no fault to explain it.
//!
//! What went with such an end is still a violation, but a needless failure and no wrong answer.

use super::history::{Handle, History};
use super::{Rule, Verdict};
use crate::record::{Process, Time};

#[derive(Clone, Copy)]
pub enum End {
    Link { by: Process, with: usize },
    Term { home: usize },
}

pub fn count(history: &History, verdict: &mut Verdict) {
    verdict.count("links and terms that ended", history.ends.len());
    verdict.count("links and terms that ended with no fault", history.needless_ends(0, Time::MAX).count());
}

impl History {
    fn needless_ends(&self, from: Time, until: Time) -> impl Iterator<Item = End> {
        let is_needless = move |&&(at, end): &&(Time, End)| {
            (from..=until).contains(&at)
                && !match end {
                    End::Link { by, with } => self.was_disturbed(&[by.node, with], at),
                    End::Term { home } => self.may_have_lost_a_term(home, at),
                }
        };
        self.ends.iter().filter(is_needless).map(|&(_, end)| end)
    }

    /// Whether its holder's link to its host needlessly ended between these times, or a term in which one of its
    /// gates or its host's tenant was served.
    pub fn ended_needlessly(&self, handle: &Handle, from: Time, until: Time) -> bool {
        let (authority, holder) = (&handle.authority, handle.holders.first().map(|it| it.process));
        let host = handle.deliveries().next().map(|(_, delivery)| delivery.host);
        let host = host.or_else(|| Some(self.objects.get(&authority.object)?.host.process));
        // An end that it outlived was another link's, or another term's.
        let from = handle.deliveries().map(|(seq, _)| handle.messages[seq].sent).fold(from, Time::max);
        let homes = |tenant| self.homes_of(tenant, from, until);
        let hosts = host.map_or_else(|| homes(authority.tenant), |host| vec![host.node]);
        self.needless_ends(from, until).any(|end| match end {
            End::Link { by, with } => holder.is_some_and(|holder| {
                by == holder && hosts.contains(&with) || hosts.contains(&by.node) && with == holder.node
            }),
            End::Term { home } => {
                authority.makers().chain([authority.tenant]).any(|tenant| homes(tenant).contains(&home))
            }
        })
    }

    /// The rule that a loss on this reference between these times breaks: `rule`, unless it went with a needless end.
    pub fn blame(&self, rule: Rule, handle: &Handle, from: Time, until: Time) -> Rule {
        if self.ended_needlessly(handle, from, until) { Rule::NeedlessFailure } else { rule }
    }
}
