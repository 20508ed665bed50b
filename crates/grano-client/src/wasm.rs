//! One client for each instance of the module. It needs no generated glue.
//!
//! A panic ends the instance, and so does an exception that is thrown through an import.

use std::sync::OnceLock;

use crate::seam::encode;
use crate::{Client, Host};

static CLIENT: OnceLock<Client> = OnceLock::new();

#[link(wasm_import_module = "grano")]
unsafe extern "C" {
    safe fn now() -> f64;
    fn random(bytes: *mut u8, length: usize);
    safe fn deliver(bytes: *const u8, length: usize);
    /// What a command returns, or the text of a panic.
    safe fn output(bytes: *const u8, length: usize);
}

struct Imports;

impl Host for Imports {
    fn now(&self) -> f64 {
        now()
    }

    fn deliver(&self, delivery: &[u8]) {
        deliver(delivery.as_ptr(), delivery.len());
    }
}

/// Serves getrandom 0.3 and 0.4 alike.
#[unsafe(no_mangle)]
unsafe fn __getrandom_v03_custom(bytes: *mut u8, length: usize) -> Result<(), getrandom::Error> {
    // SAFETY: getrandom passes a buffer of that length.
    unsafe { random(bytes, length) };
    Ok(())
}

#[unsafe(no_mangle)]
extern "C" fn allocate(length: usize) -> *mut u8 {
    Box::into_raw(vec![0u8; length].into_boxed_slice()).cast()
}

/// Takes and frees a buffer from [`allocate`]. The first holds the client's settings, and the others commands.
#[unsafe(no_mangle)]
unsafe extern "C" fn command(bytes: *mut u8, length: usize) {
    // SAFETY: the binding passes what `allocate` gave it, once.
    let bytes = unsafe { Box::from_raw(std::ptr::slice_from_raw_parts_mut(bytes, length)) };
    let give = |bytes: &[u8]| output(bytes.as_ptr(), bytes.len());
    if let Some(client) = CLIENT.get() {
        return give(&client.command(&bytes));
    }
    std::panic::set_hook(Box::new(move |panic| give(panic.to_string().as_bytes())));
    CLIENT.get_or_init(|| Client::new(Imports, rmp_serde::from_slice(&bytes).expect("they are settings")));
    give(&encode(&()));
}
