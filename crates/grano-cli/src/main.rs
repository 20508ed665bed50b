//! The `grano` command.

use std::ffi::{CStr, c_char};

/// It hands out the block that was freed last, which is still in the cache.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Huge pages make the large tables quicker. With one arena, no thread has such pages to itself half empty.
const ALLOCATOR_OPTIONS: &CStr = c"thp:always,narenas:1,background_thread:true";

// SAFETY: jemalloc reads this symbol as a pointer to a C string, and nothing else defines it.
#[unsafe(export_name = "_rjem_malloc_conf")]
static MALLOC_CONF: &c_char = unsafe { &*ALLOCATOR_OPTIONS.as_ptr() };

fn main() -> std::process::ExitCode { if let Ok(f) = std::env::var("XLOG") { let _ = tracing_subscriber::fmt().with_env_filter(f).with_ansi(false).with_writer(std::io::stderr).try_init(); }
    grano_cli::App::new().run()
}
