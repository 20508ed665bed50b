//! The promises about a method that is still running when its caller's access ends.

use super::history::{Handle, History};
use super::{LONGEST_LAPSE, Rule, SLACK, Verdict, seconds};
use crate::record::{Process, Time};

pub fn check(history: &History, verdict: &mut Verdict) {
    for (id, handle) in &history.handles {
        let ended = history
            .first_at_host(&handle.authority, |gate| gate.closed.into_iter().chain(gate.expired).min());
        for (seq, delivery) in handle.deliveries() {
            let message = &handle.messages[seq];
            let Some((replied, ended)) =
                message.replied.zip(ended).filter(|(replied, ended)| replied > ended)
            else {
                continue;
            };
            verdict.count("long polls that answered after a revocation", 1);
            let late = seconds(replied - ended);
            if message.succeeded().is_some() {
                let what = format!("handle {id}: the reply to {seq} was made {late} s too late, and arrived");
                verdict.breach(Rule::LateReply, what);
            }
            let deaf = replied - ended - history.time_paused(delivery.host, ended, replied);
            let is_deposed = is_unheard_of(history, handle, delivery.host, ended);
            if message.is_listening && deaf > SLACK + if is_deposed { LONGEST_LAPSE } else { 0 } {
                let what =
                    format!("handle {id}: method {seq} was not told in {late} s that its caller had gone");
                verdict.breach(Rule::Late, what);
            }
        }
    }
}

/// Whether a grant in the host's own ledger was revoked at `ended` by another member. The host has then been
/// deposed, and has only its own clock to go by.
fn is_unheard_of(history: &History, handle: &Handle, host: Process, ended: Time) -> bool {
    let home = history.homes.get(&handle.authority.tenant);
    let own = handle.authority.gates.iter().filter(|gate| history.homes.get(&gate.maker) == home);
    own.filter_map(|gate| history.gates.get(&gate.id))
        .any(|gate| gate.closed == Some(ended) && gate.minter.is_some() && gate.closer != Some(host))
}
