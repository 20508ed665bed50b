//! A data folder that nodes are started on, one after another.

use std::any::Any;
use std::fmt::Debug;
use std::sync::{Mutex, mpsc};
use std::time::Duration;

use grano::{Interface, Node, OwnedData, Peer, Ref, Reply, Result, Savable};

pub struct Disk {
    pub folder: tempfile::TempDir,
    node: Option<Node>,
}

impl Disk {
    pub fn new() -> Self {
        Self { folder: tempfile::tempdir().unwrap(), node: None }
    }

    pub fn restored(backup: &[u8]) -> Result<Self> {
        let disk = Self::new();
        let file = disk.folder.path().join("backup");
        std::fs::write(&file, backup)?;
        grano::restore_backup(&file, disk.folder.path().join("data"), grano::Purpose::Live)?;
        // Several tests restore one backup at once.
        let _ = std::fs::remove_file(disk.folder.path().join("data/node.port"));
        Ok(disk)
    }

    /// Stops the last node, and starts one that saves `O`s.
    pub async fn start<O: Savable>(&mut self) -> Result<Peer> {
        self.stop().await;
        let builder = Node::builder().threads(2).data_dir(self.folder.path().join("data")).saved::<O>();
        self.node.insert(builder.start().await?).peer("carol").await
    }

    pub fn node(&self) -> &Node {
        self.node.as_ref().expect("one is running")
    }

    pub async fn stop(&mut self) {
        if let Some(node) = self.node.take() {
            node.shutdown().await;
        }
    }

    pub async fn create<O: Savable>(&mut self, state: O) -> Result<Ref<O::Interface>> {
        self.start::<O>().await?.create("it", state).await
    }

    pub async fn restart<O: Savable>(&mut self) -> Result<Ref<O::Interface>> {
        self.start::<O>().await?.load("it").await
    }

    /// Restarts as another program, and runs a method on its object.
    pub async fn with<O: Runs, R: Send + 'static>(
        &mut self,
        method: impl FnOnce(&mut O) -> R + Send + 'static,
    ) -> Result<R> {
        run(&self.start::<O>().await?, "it", method).await
    }

    /// The same for a method that only reads.
    pub async fn show<O: Runs>(&mut self) -> Result<String> {
        O::show(&self.restart::<O>().await?).await
    }

    /// Why a program does not start.
    pub async fn refusal<O: Savable>(&mut self) -> String {
        self.start::<O>().await.expect_err("it started").message().to_owned()
    }
}

/// An object that can run a closure as a method. See [`runs`].
pub trait Runs: Savable<Interface = Self> + Interface {
    fn call(object: &Ref<Self>, method: usize) -> Reply<()>;
    fn show(object: &Ref<Self>) -> Reply<String>;
}

type Method = Box<dyn FnOnce(&mut dyn Any) + Send>;

/// A closure cannot be an argument, so its index here is.
pub static METHODS: Mutex<Vec<Option<Method>>> = Mutex::new(Vec::new());

pub async fn run<O: Runs, R: Send + 'static>(
    host: &Peer,
    key: &str,
    method: impl FnOnce(&mut O) -> R + Send + 'static,
) -> Result<R> {
    let (sender, result) = mpsc::channel();
    let index = {
        let mut methods = METHODS.lock().unwrap();
        methods.push(Some(Box::new(move |object| _ = sender.send(method(object.downcast_mut().unwrap())))));
        methods.len() - 1
    };
    O::call(&host.load::<O>(key).await?, index).await?;
    Ok(result.recv().unwrap())
}

/// Defines one version of a saved type in a module of its own, since the ledger knows a type by its bare name.
macro_rules! runs {
    ($module:ident, $(#[$attr:meta])* $name:ident { $($(#[$part:meta])* $field:ident: $ty:ty),* $(,)? }) => {
        mod $module {
            #[allow(unused_imports)]
            use super::*;

            #[derive(Debug, grano::Data)]
            $(#[$attr])*
            pub struct $name { $($(#[$part])* pub $field: $ty),* }

            #[grano::object]
            impl $name {
                pub fn run(&mut self, method: usize) {
                    let method = crate::support::METHODS.lock().unwrap()[method].take().unwrap();
                    method(self);
                }

                pub fn show(&self) -> String {
                    format!("{self:?}")
                }
            }

            impl crate::support::Runs for $name {
                fn call(object: &grano::Ref<Self>, method: usize) -> grano::Reply<()> {
                    object.run(method)
                }

                fn show(object: &grano::Ref<Self>) -> grano::Reply<String> {
                    object.show()
                }
            }
        }
    };
}
pub(crate) use runs;

#[track_caller]
pub fn assert_says(error: impl ToString, text: &str) {
    let error = error.to_string();
    assert!(error.contains(text), "{error}");
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    for _ in 0..3000 {
        if holds().await {
            return;
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    panic!("never happened: {what}");
}

pub trait Value: Debug + OwnedData + Send + Sync + 'static {}
impl<T: Debug + OwnedData + Send + Sync + 'static> Value for T {}

/// Holds any value, and shows it without the codec's help.
#[derive(grano::Data)]
pub struct Holder<T> {
    pub value: T,
}

#[grano::object]
impl<T: Value> Holder<T> {
    pub fn show(&self) -> String {
        format!("{:?}", self.value)
    }

    pub fn touch(&mut self) {}
}

/// Saves each value and restarts. Asserts that those which were accepted came back, and says which they were.
pub async fn accepted<T: Value>(values: impl IntoIterator<Item = T>) -> Result<Vec<bool>> {
    let mut disk = Disk::new();
    let carol = disk.start::<Holder<T>>().await?;
    let saves = values.into_iter().enumerate().map(async |(key, value)| {
        let shown = format!("{value:?}");
        carol.create(&key.to_string(), Holder { value }).await.is_ok().then_some(shown)
    });
    let saved = futures_util::future::join_all(saves).await;
    let carol = disk.start::<Holder<T>>().await?;
    for (key, shown) in saved.iter().enumerate() {
        let loaded = async { carol.load::<Holder<T>>(&key.to_string()).await?.show().await }.await;
        match shown {
            Some(shown) => assert_eq!(loaded.as_ref(), Ok(shown)),
            None => assert_eq!(loaded.unwrap_err().kind(), grano::ErrorKind::Refused),
        }
    }
    disk.stop().await;
    Ok(saved.iter().map(Option::is_some).collect())
}

/// [`accepted`], which must go the same way for each value as a field and as a row.
pub async fn accepted_anywhere<T: Value + Clone>(values: &[T]) -> Result<Vec<bool>> {
    let as_fields = accepted(values.iter().cloned()).await?;
    let as_rows = accepted(values.iter().map(|value| grano::Table::from_iter([(1, value.clone())]))).await?;
    assert_eq!(as_fields, as_rows, "as fields, and as rows");
    Ok(as_fields)
}
