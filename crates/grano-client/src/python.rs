//! The module `grano._core` of the Python package. It starts no thread.

use pyo3::prelude::*;

use crate::seam::Settings;
use crate::{Client, Host};

struct Callbacks {
    /// The standard library's clock stands still while the machine sleeps.
    start: boot_time::Instant,
    deliver: Py<PyAny>,
}

impl Host for Callbacks {
    fn now(&self) -> f64 {
        self.start.elapsed().as_secs_f64() * 1e3
    }

    fn deliver(&self, delivery: &[u8]) {
        Python::attach(|py| {
            if let Err(error) = self.deliver.call1(py, (delivery,)) {
                error.write_unraisable(py, None);
            }
        });
    }
}

#[pyclass(frozen)]
struct Core(Client);

#[pymethods]
impl Core {
    #[new]
    fn new(deliver: Py<PyAny>, public_only: bool, relays: Vec<String>) -> Self {
        // A fork copies this thread's generator, so each child would make the same keys.
        rand::rng().reseed().expect("the system has randomness");
        let callbacks = Callbacks { start: boot_time::Instant::now(), deliver };
        Self(Client::new(callbacks, Settings { public_only, relays, ..Settings::default() }))
    }

    fn command(&self, command: &[u8]) -> Vec<u8> {
        self.0.command(command)
    }
}

#[pymodule]
fn _core(module: &Bound<'_, PyModule>) -> PyResult<()> {
    module.add_class::<Core>()
}
