//! The expected failures that use the library: `case NAME`. Each exits with 0 if the right behaviour holds.

mod forwards;
mod group;
mod ring;
mod router;
mod slow_path;
mod stage;

mod cases {
    pub mod buffered_set_is_no_repeat;
    pub mod cycle_through_shared_state;
    pub mod dead_spare_blocks_recovery;
    pub mod empty_objects_fill_memory;
    pub mod gated_send_refused_in_a_move;
    pub mod holders_share_call_keys;
    pub mod keeper_waits_for_deleted_files;
    pub mod late_answers_pass_budget;
    pub mod late_free;
    pub mod listener_in_a_registry_goes_deaf;
    pub mod longer_wait_pays_twice;
    pub mod neighbours_share_does_not_follow;
    pub mod old_restore_revives_saved_reference;
    pub mod old_ticket_opens_namesake;
    pub mod one_way_call_back_waits;
    pub mod open_tickets_fill_budget;
    pub mod outages_break_quiet_link;
    pub mod own_nodes_giver_is_overtaken;
    pub mod refused_forward_holds_others;
    pub mod revocable_share_loses_sends;
    pub mod share_does_not_follow;
    pub mod slow_path_backlog;
    pub mod slow_udp_backlog;
    pub mod stuck_send_keeps_ledger_away;
}

use cases::*;
use grano::Fallible;
use tokio::runtime::{Builder, Runtime};

fn main() -> Fallible<()> {
    match &*std::env::args().nth(1).ok_or("name a case")? {
        "buffered_set_is_no_repeat" => finish(virtual_time()?, buffered_set_is_no_repeat::run()),
        "longer_wait_pays_twice" => finish(virtual_time()?, longer_wait_pays_twice::run()),
        "cycle_through_shared_state" => finish(virtual_time()?, cycle_through_shared_state::run()),
        "dead_spare_blocks_recovery" => finish(virtual_time()?, dead_spare_blocks_recovery::run()),
        "empty_objects_fill_memory" => finish(real_time()?, empty_objects_fill_memory::run()),
        "share_does_not_follow" => finish(virtual_time()?, share_does_not_follow::run()),
        "keeper_waits_for_deleted_files" => finish(virtual_time()?, keeper_waits_for_deleted_files::run()),
        "late_answers_pass_budget" => finish(virtual_time()?, late_answers_pass_budget::run()),
        "gated_send_refused_in_a_move" => finish(virtual_time()?, gated_send_refused_in_a_move::run()),
        "holders_share_call_keys" => finish(virtual_time()?, holders_share_call_keys::run()),
        "old_ticket_opens_namesake" => finish(virtual_time()?, old_ticket_opens_namesake::run()),
        "late_free" => late_free::run(),
        "listener_in_a_registry_goes_deaf" => {
            finish(virtual_time()?, listener_in_a_registry_goes_deaf::run())
        }
        "neighbours_share_does_not_follow" => {
            finish(virtual_time()?, neighbours_share_does_not_follow::run())
        }
        "old_restore_revives_saved_reference" => {
            finish(real_time()?, old_restore_revives_saved_reference::run())
        }
        "one_way_call_back_waits" => finish(virtual_time()?, one_way_call_back_waits::run()),
        "own_nodes_giver_is_overtaken" => finish(virtual_time()?, own_nodes_giver_is_overtaken::run()),
        "open_tickets_fill_budget" => finish(virtual_time()?, open_tickets_fill_budget::run()),
        "outages_break_quiet_link" => outages_break_quiet_link::run(),
        "refused_forward_holds_others" => finish(virtual_time()?, refused_forward_holds_others::run()),
        "revocable_share_loses_sends" => finish(virtual_time()?, revocable_share_loses_sends::run()),
        "slow_path_backlog" => finish(real_time()?, slow_path_backlog::run()),
        "slow_udp_backlog" => slow_udp_backlog::run(),
        "stuck_send_keeps_ledger_away" => finish(virtual_time()?, stuck_send_keeps_ledger_away::run()),
        other => Err(format!("no case is called {other}").into()),
    }
}

fn real_time() -> std::io::Result<Runtime> {
    Builder::new_multi_thread().worker_threads(4).enable_all().build()
}

fn virtual_time() -> std::io::Result<Runtime> {
    Builder::new_current_thread().enable_all().start_paused(true).build()
}

/// Does not wait for the tasks that the case leaves.
fn finish(runtime: Runtime, case: impl Future<Output = Fallible<()>>) -> Fallible<()> {
    let outcome = runtime.block_on(case);
    runtime.shutdown_background();
    outcome
}
