//! The expected failures that use the library: `case NAME`. Each exits with 0 if the right behaviour holds.

mod forwards;
mod pages;
mod stage;

mod cases {
    pub mod alarm_ends_with_outage;
    pub mod busy_facet_blocks_move;
    pub mod call_back_waits_behind_forwards;
    pub mod cancelled_call_keeps_arguments;
    pub mod cycle_outlives_dropped_node;
    pub mod cycle_through_shared_state;
    pub mod dying_holders_block_move;
    pub mod empty_objects_fill_memory;
    pub mod endless_wrapper;
    pub mod forward_starts_after_break;
    pub mod forward_waits_for_later_call;
    pub mod holders_lists_namesakes_facet;
    pub mod keys_shared_by_guests;
    pub mod late_answers_pass_budget;
    pub mod late_free;
    pub mod light_tenant_refused;
    pub mod listener_hears_late;
    pub mod move_hides_own_ancestors;
    pub mod move_loses_chained_forward;
    pub mod move_loses_dropped_reply;
    pub mod move_loses_held_forward;
    pub mod move_loses_recipients_send;
    pub mod move_refuses_bystander;
    pub mod new_holders_block_move;
    pub mod outages_break_quiet_link;
    pub mod parked_forward_holds_everybody;
    pub mod posts_undo_sound_state;
    pub mod ready_never_wakes;
    pub mod refused_forward_is_hidden;
    pub mod removed_tenant_still_holds;
    pub mod resuming_ends_behind_facet;
    pub mod revoked_looks_broken;
    pub mod rotated_log_strands_reader;
    pub mod save_across_takeover;
    pub mod slow_path_backlog;
    pub mod slow_udp_backlog;
    pub mod target_overtakes_giver;
    pub mod task_mints_for_good;
    pub mod undone_trim_ends_reader;
}

use cases::*;
use grano::Fallible;
use tokio::runtime::{Builder, Runtime};

fn main() -> Fallible<()> {
    match &*std::env::args().nth(1).ok_or("name a case")? {
        "alarm_ends_with_outage" => finish(virtual_time()?, alarm_ends_with_outage::run()),
        "busy_facet_blocks_move" => finish(virtual_time()?, busy_facet_blocks_move::run()),
        "cancelled_call_keeps_arguments" => finish(virtual_time()?, cancelled_call_keeps_arguments::run()),
        "cycle_outlives_dropped_node" => finish(virtual_time()?, cycle_outlives_dropped_node::run()),
        "cycle_through_shared_state" => finish(virtual_time()?, cycle_through_shared_state::run()),
        "dying_holders_block_move" => finish(virtual_time()?, dying_holders_block_move::run()),
        "empty_objects_fill_memory" => finish(real_time()?, empty_objects_fill_memory::run()),
        "endless_wrapper" => finish(virtual_time()?, endless_wrapper::run()),
        "forward_waits_for_later_call" => finish(virtual_time()?, forward_waits_for_later_call::run()),
        "holders_lists_namesakes_facet" => finish(virtual_time()?, holders_lists_namesakes_facet::run()),
        "keys_shared_by_guests" => finish(virtual_time()?, keys_shared_by_guests::run()),
        "late_answers_pass_budget" => finish(virtual_time()?, late_answers_pass_budget::run()),
        "late_free" => finish(real_time()?, late_free::run()),
        "light_tenant_refused" => finish(real_time()?, light_tenant_refused::run()),
        "listener_hears_late" => finish(virtual_time()?, listener_hears_late::run()),
        "move_hides_own_ancestors" => finish(virtual_time()?, move_hides_own_ancestors::run()),
        "move_loses_chained_forward" => finish(virtual_time()?, move_loses_chained_forward::run()),
        "move_loses_dropped_reply" => finish(virtual_time()?, move_loses_dropped_reply::run()),
        "move_loses_held_forward" => finish(virtual_time()?, move_loses_held_forward::run()),
        "move_loses_recipients_send" => finish(virtual_time()?, move_loses_recipients_send::run()),
        "move_refuses_bystander" => finish(virtual_time()?, move_refuses_bystander::run()),
        "new_holders_block_move" => finish(virtual_time()?, new_holders_block_move::run()),
        "outages_break_quiet_link" => outages_break_quiet_link::run(),
        "parked_forward_holds_everybody" => finish(virtual_time()?, parked_forward_holds_everybody::run()),
        "posts_undo_sound_state" => finish(virtual_time()?, posts_undo_sound_state::run()),
        "ready_never_wakes" => finish(real_time()?, ready_never_wakes::run()),
        "call_back_waits_behind_forwards" => finish(virtual_time()?, call_back_waits_behind_forwards::run()),
        "forward_starts_after_break" => finish(virtual_time()?, forward_starts_after_break::run()),
        "refused_forward_is_hidden" => finish(virtual_time()?, refused_forward_is_hidden::run()),
        "removed_tenant_still_holds" => finish(virtual_time()?, removed_tenant_still_holds::run()),
        "resuming_ends_behind_facet" => finish(virtual_time()?, resuming_ends_behind_facet::run()),
        "revoked_looks_broken" => revoked_looks_broken::run(),
        "rotated_log_strands_reader" => finish(virtual_time()?, rotated_log_strands_reader::run()),
        "save_across_takeover" => finish(virtual_time()?, save_across_takeover::run()),
        "slow_path_backlog" => finish(real_time()?, slow_path_backlog::run()),
        "slow_udp_backlog" => finish(real_time()?, slow_udp_backlog::run()),
        "target_overtakes_giver" => finish(virtual_time()?, target_overtakes_giver::run()),
        "task_mints_for_good" => finish(real_time()?, task_mints_for_good::run()),
        "undone_trim_ends_reader" => finish(virtual_time()?, undone_trim_ends_reader::run()),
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
