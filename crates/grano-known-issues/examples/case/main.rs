//! The expected failures that use the library: `case NAME`. Each exits with 0 if the right behaviour holds.

mod ocapn;
mod stage;

mod cases {
    pub mod awaited_failure;
    pub mod blocked_threads;
    pub mod cycle_through_shared_state;
    pub mod dead_listeners;
    pub mod deadline_runtimes;
    pub mod empty_objects_fill_memory;
    pub mod expired_on_promise;
    pub mod expiry_ignores_virtual_time;
    pub mod facet_sheds_in_short_outage;
    pub mod frozen_thread;
    pub mod goodbye_crosses_share;
    pub mod hidden_gap;
    pub mod late_answer_quota;
    pub mod late_answers_pass_budget;
    pub mod late_free;
    pub mod longer_path_crawls;
    pub mod mass_revocation;
    pub mod move_looks_revoked;
    pub mod ocapn_call_after_deadline;
    pub mod piped_on_dead_home;
    pub mod piped_on_late_call;
    pub mod plain_hand_offs;
    pub mod policed_upload;
    pub mod ran_but_refused;
    pub mod ready_many_objects;
    pub mod revoked_holders;
    pub mod skipped_field_resets;
    pub mod slow_destructor;
    pub mod slow_link_lapses_gates;
    pub mod thread_limit;
}

use cases::*;
use grano::Fallible;
use tokio::runtime::{Builder, Runtime};

fn main() -> Fallible<()> {
    match &*std::env::args().nth(1).ok_or("name a case")? {
        "awaited_failure" => finish(real_time()?, awaited_failure::run()),
        "blocked_threads" => finish(real_time()?, blocked_threads::run()),
        "cycle_through_shared_state" => finish(virtual_time()?, cycle_through_shared_state::run()),
        "dead_listeners" => finish(virtual_time()?, dead_listeners::run()),
        "deadline_runtimes" => finish(real_time()?, deadline_runtimes::run()),
        "empty_objects_fill_memory" => finish(real_time()?, empty_objects_fill_memory::run()),
        "expired_on_promise" => finish(real_time()?, expired_on_promise::run()),
        "expiry_ignores_virtual_time" => finish(virtual_time()?, expiry_ignores_virtual_time::run()),
        "facet_sheds_in_short_outage" => finish(real_time()?, facet_sheds_in_short_outage::run()),
        "frozen_thread" => finish(real_time()?, frozen_thread::run()),
        "goodbye_crosses_share" => finish(virtual_time()?, goodbye_crosses_share::run()),
        "hidden_gap" => finish(real_time()?, hidden_gap::run()),
        "late_answer_quota" => finish(real_time()?, late_answer_quota::run()),
        "late_answers_pass_budget" => finish(virtual_time()?, late_answers_pass_budget::run()),
        "late_free" => finish(real_time()?, late_free::run()),
        "longer_path_crawls" => finish(real_time()?, longer_path_crawls::run()),
        "mass_revocation" => finish(real_time()?, mass_revocation::run()),
        "move_looks_revoked" => finish(real_time()?, move_looks_revoked::run()),
        "ocapn_call_after_deadline" => finish(real_time()?, ocapn_call_after_deadline::run()),
        "piped_on_dead_home" => finish(real_time()?, piped_on_dead_home::run()),
        "piped_on_late_call" => finish(real_time()?, piped_on_late_call::run()),
        "plain_hand_offs" => finish(real_time()?, plain_hand_offs::run()),
        "policed_upload" => finish(real_time()?, policed_upload::run()),
        "ran_but_refused" => finish(real_time()?, ran_but_refused::run()),
        "ready_many_objects" => finish(real_time()?, ready_many_objects::run()),
        "revoked_holders" => finish(virtual_time()?, revoked_holders::run()),
        "skipped_field_resets" => finish(real_time()?, skipped_field_resets::run()),
        "slow_destructor" => finish(real_time()?, slow_destructor::run()),
        "slow_link_lapses_gates" => finish(real_time()?, slow_link_lapses_gates::run()),
        "thread_limit" => finish(real_time()?, thread_limit::run()),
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
