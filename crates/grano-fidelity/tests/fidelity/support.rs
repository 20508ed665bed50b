//! A data folder that nodes are started on, one after another.

use std::any::Any;
use std::fmt::Debug;
use std::panic::UnwindSafe;
use std::sync::{Mutex, mpsc};
use std::time::{Duration, Instant};

use grano::{Node, Peer, Ref, Result, Savable};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub struct Disk {
    pub folder: tempfile::TempDir,
    node: Option<Node>,
}

impl Disk {
    pub fn new() -> Self {
        Self { folder: tempfile::tempdir().unwrap(), node: None }
    }

    /// Stops the last node, and starts one that saves `O`s.
    pub async fn start<O: Savable>(&mut self) -> Result<Peer> {
        self.stop().await;
        let builder = Node::builder().threads(2).data_dir(self.folder.path().join("data")).saved::<O>();
        self.node.insert(builder.start().await?).peer("carol").await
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

    /// Restarts as a program whose object holds a `T`, and runs a method on that.
    pub async fn with<T: Data, R: Send + 'static>(
        &mut self,
        method: impl FnOnce(&mut T) -> R + Send + 'static,
    ) -> Result<R> {
        Holder::with(&self.start::<Holder<T>>().await?, "it", method).await
    }

    pub async fn copy<T: Data + Clone>(&mut self) -> Result<T> {
        self.with(|value: &mut T| value.clone()).await
    }
}

pub trait Data: Debug + Serialize + DeserializeOwned + Send + Sync + UnwindSafe + 'static {}
impl<T: Debug + Serialize + DeserializeOwned + Send + Sync + UnwindSafe + 'static> Data for T {}

/// It is written differently each time.
#[derive(Clone, Debug)]
pub struct Age(pub Instant);

impl Serialize for Age {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.0.elapsed().serialize(to)
    }
}

impl<'de> Deserialize<'de> for Age {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Duration::deserialize(from).map(|age| Self(Instant::now() - age))
    }
}

/// Holds any value, and shows it without the codec's help.
#[derive(Serialize, Deserialize, grano::Trace)]
pub struct Holder<T> {
    #[trace(skip)]
    pub value: T,
}

#[grano::object]
impl<T: Data> Holder<T> {
    pub fn show(&self) -> String {
        format!("{:?}", self.value)
    }

    pub fn touch(&mut self) {}

    pub fn run(&mut self, method: usize) {
        let method = METHODS.lock().unwrap()[method].take().unwrap();
        method(&mut self.value);
    }
}

type Method = Box<dyn FnOnce(&mut dyn Any) + Send>;

/// A closure cannot be an argument, so its index here is.
static METHODS: Mutex<Vec<Option<Method>>> = Mutex::new(Vec::new());

impl<T: Data> Holder<T> {
    /// Runs a closure as a method of a saved holder.
    pub async fn with<R: Send + 'static>(
        host: &Peer,
        key: &str,
        method: impl FnOnce(&mut T) -> R + Send + 'static,
    ) -> Result<R> {
        let (sender, result) = mpsc::channel();
        let index = {
            let mut methods = METHODS.lock().unwrap();
            methods.push(Some(Box::new(move |value| _ = sender.send(method(value.downcast_mut().unwrap())))));
            methods.len() - 1
        };
        host.load::<Self>(key).await?.run(index).await?;
        Ok(result.recv().unwrap())
    }
}

/// Saves each value and restarts. Asserts that those which were accepted came back, and says which they were.
pub async fn accepted<T: Data>(values: impl IntoIterator<Item = T>) -> Result<Vec<bool>> {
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
pub async fn accepted_anywhere<T: Data + Clone>(values: &[T]) -> Result<Vec<bool>> {
    let as_fields = accepted(values.iter().cloned()).await?;
    let as_rows = accepted(values.iter().map(|value| grano::Table::from_iter([(1, value.clone())]))).await?;
    assert_eq!(as_fields, as_rows, "as fields, and as rows");
    Ok(as_fields)
}
