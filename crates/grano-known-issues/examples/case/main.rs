//! The expected failures that use the library: `case NAME`. Each exits with 0 if the right behaviour holds.

mod stage;

mod cases {
    pub mod cycle_through_shared_state;
    pub mod empty_objects_fill_memory;
    pub mod endless_wrapper;
    pub mod keys_shared_by_guests;
    pub mod late_answers_pass_budget;
    pub mod late_free;
    pub mod listener_hears_late;
    pub mod move_loses_forward;
    pub mod revoked_looks_broken;
    pub mod slow_path_backlog;
    pub mod slow_udp_backlog;
    pub mod stop_loses_piped_send;
    pub mod task_mints_for_good;
}

use cases::*;
use grano::Fallible;
use tokio::runtime::{Builder, Runtime};

fn main() -> Fallible<()> {
    match &*std::env::args().nth(1).ok_or("name a case")? {
        "cycle_through_shared_state" => finish(virtual_time()?, cycle_through_shared_state::run()),
        "empty_objects_fill_memory" => finish(real_time()?, empty_objects_fill_memory::run()),
        "endless_wrapper" => finish(virtual_time()?, endless_wrapper::run()),
        "keys_shared_by_guests" => finish(virtual_time()?, keys_shared_by_guests::run()),
        "late_answers_pass_budget" => finish(virtual_time()?, late_answers_pass_budget::run()),
        "late_free" => finish(real_time()?, late_free::run()),
        "listener_hears_late" => finish(virtual_time()?, listener_hears_late::run()),
        "move_loses_forward" => finish(virtual_time()?, move_loses_forward::run()),
        "revoked_looks_broken" => revoked_looks_broken::run(),
        "slow_udp_backlog" => finish(real_time()?, slow_udp_backlog::run()),
        "slow_path_backlog" => finish(real_time()?, slow_path_backlog::run()),
        "stop_loses_piped_send" => finish(virtual_time()?, stop_loses_piped_send::run()),
        "task_mints_for_good" => finish(real_time()?, task_mints_for_good::run()),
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
